//! Keys, sharing, and the checks of `Host` and `Origin`.

use crate::{CHAT_PATH, Fixture, build_request, memory_cluster::MemoryCluster, read_json, support::ScriptedBackend};
use layerpool_api::{ADDRESS_FILE_NAME, ShareReply, start_cluster_api};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use std::sync::Arc;
use tempfile::TempDir;

async fn start_member(directory: &TempDir, cluster: Arc<MemoryCluster>) -> Fixture {
    let (backend, jobs) = ScriptedBackend::create_with_job_queue();
    let server = start_cluster_api(([127, 0, 0, 1], 0).into(), directory.path(), backend, cluster, false).await;
    Fixture { server: server.unwrap(), jobs }
}

async fn start_new_member() -> (Fixture, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    (start_member(&directory, Arc::default()).await, directory)
}

async fn fetch_status_code(request: RequestBuilder) -> u16 {
    request.send().await.unwrap().status().as_u16()
}

async fn set_sharing(fixture: &Fixture, listen: Value) -> ShareReply {
    let request = fixture.build_request(Method::POST, "/admin/share").bearer_auth(fixture.server.get_admin_key());
    request.json(&json!({"listen": listen})).send().await.unwrap().json().await.unwrap()
}

#[tokio::test]
async fn loopback_refuses_other_hosts_and_origins() {
    let (fixture, _directory) = start_new_member().await;
    let own_origin = format!("http://{}", fixture.server.get_address());
    for (name, value, expected) in [
        ("host", "localhost:1", 200),
        ("host", "rebound.example", 403),
        ("origin", &own_origin, 200),
        ("origin", "http://127.0.0.1:1", 403),
        ("origin", "null", 403),
    ] {
        let request = fixture.build_request(Method::GET, "/cluster/status").header(name, value);
        assert_eq!(fetch_status_code(request).await, expected, "{name}: {value}");
    }
}

#[tokio::test]
async fn administration_needs_the_admin_key_even_on_loopback() {
    let (fixture, _directory) = start_new_member().await;
    let chat_key = set_sharing(&fixture, Value::Null).await.chat_key;
    let build_invite = || fixture.build_request(Method::POST, "/admin/command").json(&json!({"command": "invite"}));
    assert_eq!(fetch_status_code(build_invite()).await, 401);
    assert_eq!(fetch_status_code(build_invite().bearer_auth(chat_key)).await, 403);
    let response = build_invite().bearer_auth(fixture.server.get_admin_key()).send().await.unwrap();
    assert_eq!(read_json(response).await, json!({"message": "Invite"}));
}

#[tokio::test]
async fn shared_listener_needs_the_chat_key_and_cannot_administer() {
    let (fixture, _directory) = start_new_member().await;
    let reply = set_sharing(&fixture, json!("127.0.0.1:0")).await;
    let build_shared = |method, path| build_request(reply.address.unwrap(), method, path);
    for path in ["/v1/models", "/cluster/status", "/cluster/plans", "/cluster/activity", "/metrics"] {
        assert_eq!(fetch_status_code(build_shared(Method::GET, path)).await, 401, "{path}");
        assert_eq!(fetch_status_code(build_shared(Method::GET, path).bearer_auth("wrong")).await, 401, "{path}");
        assert_eq!(fetch_status_code(build_shared(Method::GET, path).bearer_auth(&reply.chat_key)).await, 200);
    }
    assert_eq!(fetch_status_code(build_shared(Method::POST, CHAT_PATH)).await, 401);
    for path in ["/", "/chat", "/assets/chat/main.js", "/health"] {
        assert_eq!(fetch_status_code(build_shared(Method::GET, path)).await, 200, "{path}");
    }
    let request = build_shared(Method::GET, "/admin/access").bearer_auth(fixture.server.get_admin_key());
    assert_eq!(fetch_status_code(request).await, 404);
}

#[tokio::test]
async fn item_reference_resolves_on_another_listener() {
    let ((mut fixture, _directory), path) = (start_new_member().await, "/v1/responses");
    let key = fixture.server.get_admin_key().to_owned();
    let request = fixture.build_request(Method::POST, path).bearer_auth(&key).json(&json!({"input": "Q"}));
    let answer_job = async {
        let job = fixture.jobs.recv().await.unwrap();
        job.send_events(job.build_answer("earlier")).await;
    };
    let (response, ()) = tokio::join!(request.send(), answer_job);
    let reference =
        json!({"type": "item_reference", "id": crate::read_json(response.unwrap()).await["output"][0]["id"]});
    let address = set_sharing(&fixture, json!("127.0.0.1:0")).await.address.unwrap();
    let body = json!({"input": [reference, {"role": "user", "content": "Q"}]});
    tokio::select! {
        job = fixture.jobs.recv() => assert!(job.unwrap().get_prompt_text().contains("earlier")),
        response = build_request(address, Method::POST, path).bearer_auth(&key).json(&body).send() => panic!("{response:?}"),
    }
}

#[tokio::test]
async fn keys_and_sharing_survive_a_restart_until_sharing_stops() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = Arc::new(MemoryCluster::default());
    let first = start_member(&directory, cluster.clone()).await;
    let shared = set_sharing(&first, json!("127.0.0.1:0")).await;
    let admin_key = first.server.get_admin_key().to_owned();
    drop(first);
    tokio::task::yield_now().await;

    let second = start_member(&directory, cluster).await;
    let published_address = std::fs::read_to_string(directory.path().join(ADDRESS_FILE_NAME)).unwrap();
    assert_eq!(published_address.trim(), second.server.get_address().to_string());
    assert_eq!(second.server.get_admin_key(), admin_key);
    let list_models = |address| build_request(address, Method::GET, "/v1/models").bearer_auth(&shared.chat_key);
    assert_eq!(fetch_status_code(list_models(shared.address.unwrap())).await, 200);

    assert_eq!(set_sharing(&second, Value::Null).await.address, None);
    let reopened = set_sharing(&second, json!("127.0.0.1:0")).await;
    assert_eq!(fetch_status_code(list_models(reopened.address.unwrap())).await, 401);
}

#[tokio::test]
async fn valid_key_works_from_any_origin_and_host_in_either_header() {
    let (fixture, _directory) = start_new_member().await;
    let reply = set_sharing(&fixture, json!("127.0.0.1:0")).await;
    for (address, refusal) in [(fixture.server.get_address(), 403), (reply.address.unwrap(), 401)] {
        for (name, value) in
            [("origin", "app://client"), ("origin", "https://proxy.example"), ("host", "proxy.example")]
        {
            let list_models = || build_request(address, Method::GET, "/v1/models").header(name, value);
            assert_eq!(fetch_status_code(list_models().bearer_auth(&reply.chat_key)).await, 200, "{value}");
            let request = list_models().bearer_auth("unused").header("x-api-key", &reply.chat_key);
            assert_eq!(fetch_status_code(request).await, 200, "{value}");
            assert_eq!(fetch_status_code(list_models().bearer_auth("wrong")).await, refusal, "{value}");
            assert_eq!(fetch_status_code(list_models()).await, refusal, "{value}");
        }
        let build_cross_origin = |method| build_request(address, method, CHAT_PATH).header("origin", "app://client");
        let preflight = build_cross_origin(Method::OPTIONS).header("access-control-request-headers", "authorization");
        let response = preflight.send().await.unwrap();
        assert_eq!(response.status(), 204);
        assert_eq!(response.headers()["access-control-allow-headers"], "authorization");
        let response = build_cross_origin(Method::POST).send().await.unwrap();
        assert_eq!(response.status(), refusal);
        assert_eq!(response.headers()["access-control-allow-origin"], "*");
    }
}

#[tokio::test]
async fn clients_of_one_link_behind_one_address_reuse_only_whole_prompts_without_a_cache_salt() {
    let (mut fixture, _directory) = start_new_member().await;
    let (reply, mut scopes) = (set_sharing(&fixture, json!("127.0.0.1:0")).await, Vec::new());
    for (user_agent, fields) in [("first", json!({})), ("second", json!({})), ("second", json!({"cache_salt": "a"}))] {
        let request = build_request(reply.address.unwrap(), Method::POST, CHAT_PATH).header("user-agent", user_agent);
        tokio::select! {
            job = fixture.jobs.recv() => {
                let request = job.unwrap().request;
                scopes.push((request.cache_scope, request.checkpoint_position.is_some()));
            }
            response = request.bearer_auth(&reply.chat_key).json(&crate::build_chat(fields)).send() => panic!("{response:?}"),
        }
    }
    assert!(scopes[0].1 && scopes[1].1, "a client can probe the prompts of another that has its scope");
    assert!(scopes[2].0 != scopes[1].0 && !scopes[2].1);
}

#[tokio::test]
async fn remote_client_of_a_proxy_that_rewrites_host_needs_a_key() {
    let (fixture, _directory) = start_new_member().await;
    for (name, value, expected) in [
        ("x-forwarded-for", "192.0.2.1", 401),
        ("x-forwarded-for", "127.0.0.1, 2001:db8::1", 401),
        ("x-real-ip", "192.0.2.1", 401),
        ("x-forwarded-host", "proxy.example", 401),
        ("forwarded", "proto=https;For=\"[2001:db8::1]:80\"", 401),
        ("forwarded", "for=127.0.0.1;host=rebound.example", 401),
        ("forwarded", "for=unknown", 401),
        ("x-forwarded-for", "127.0.0.1, ::1, ::ffff:127.0.0.1", 200),
        ("x-forwarded-host", "localhost:3000", 200),
        ("forwarded", "for=\"[::1]:80\"; by=proxy; proto=http; host=localhost", 200),
    ] {
        let list_models = || fixture.build_request(Method::GET, "/v1/models").header(name, value);
        assert_eq!(fetch_status_code(list_models()).await, expected, "{name}: {value}");
        assert_eq!(fetch_status_code(list_models().bearer_auth("wrong")).await, expected, "{name}: {value}");
        assert_eq!(fetch_status_code(list_models().bearer_auth(fixture.server.get_admin_key())).await, 200);
        assert_eq!(fetch_status_code(fixture.build_request(Method::GET, "/chat").header(name, value)).await, 200);
    }
}

#[tokio::test]
async fn chat_key_gets_no_totals_of_prompt_tokens() {
    let (fixture, _directory) = start_new_member().await;
    let chat_key = set_sharing(&fixture, json!("127.0.0.1:0")).await.chat_key;
    for (key, is_owner) in [(chat_key.as_str(), false), (fixture.server.get_admin_key(), true), ("unused", true)] {
        let fetch_path = async |path| fixture.build_request(Method::GET, path).bearer_auth(key).send().await.unwrap();
        let metrics = fetch_path("/metrics").await.text().await.unwrap();
        assert!(metrics.contains("layerpool_output_tokens_total"));
        for name in
            ["prompt_tokens", "cached_tokens", "cache_computed_tokens", "cache_stored_bytes", "cache_written_bytes"]
        {
            assert_eq!(metrics.contains(name), is_owner, "{name}");
        }
        let status = read_json(fetch_path("/cluster/status").await).await;
        for pointer in ["/local/pipeline/traffic/prompt_tokens", "/local/cache/hits/computed_tokens"] {
            assert_eq!(status.pointer(pointer), Some(&json!(u8::from(is_owner))), "{pointer}");
        }
    }
}
