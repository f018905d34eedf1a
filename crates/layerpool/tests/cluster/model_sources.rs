//! Real and unusual model sources on real processes over loopback.

use anyhow::Result;
use layerpool_model::SyntheticSpec;
use layerpool_testbed::{
    Cluster, ClusterOptions, Isolation, Reference, Testbed, TestbedOptions,
    load::{ChatClient, Outcome, RequestRecord},
    skip_unless,
    status::ClusterStatus,
};
use serde_json::json;
use std::{fs, os::unix::fs::PermissionsExt, path::Path, sync::Arc, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(300);
/// 269 MB in one safetensors file, and 326 MB once its tied embedding is repeated.
const HUB_MODEL: &str = "hf:HuggingFaceTB/SmolLM2-135M-Instruct";
const DOWNLOAD_VARIABLE: &str = "LAYERPOOL_TEST_DOWNLOADS";

fn skip_unless_downloading(test_name: &str) -> bool {
    skip_unless(std::env::var_os(DOWNLOAD_VARIABLE).is_some(), test_name, &format!("{DOWNLOAD_VARIABLE}=1"))
}

fn prepare_cluster(source: &str, node_count: usize, budget: &str) -> Result<(Arc<Testbed>, Cluster)> {
    let testbed = Testbed::create_uniform(node_count, budget, Isolation::Loopback)?;
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), source, 2, 256);
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..node_count)?;
    let cache_directory = cluster.nodes[0].host_directory.join("cache");
    cluster.nodes[0].environment.push(("LAYERPOOL_CACHE_DIR".into(), cache_directory.display().to_string()));
    // A copy in the user's Hugging Face cache would replace the download.
    cluster.nodes[0].environment.push(("HF_HUB_CACHE".into(), cache_directory.join("empty").display().to_string()));
    Ok((testbed, cluster))
}

/// The size of the creator's downloads and cached manifests.
fn count_cached_bytes(cluster: &Cluster) -> u64 {
    fn count_bytes(path: &Path) -> u64 {
        match path.read_dir() {
            Ok(entries) => entries.map(|entry| count_bytes(&entry.unwrap().path())).sum(),
            Err(_) => path.metadata().unwrap().len(),
        }
    }
    count_bytes(&cluster.nodes[0].host_directory.join("cache"))
}

/// Asks through the last node.
async fn ask_question(cluster: &Cluster) -> RequestRecord {
    let request = json!({
        "messages": [{"role": "user", "content": "What is the capital of France?"}],
        "temperature": 0, "max_tokens": 40, "seed": 1, "logprobs": true,
        "stream": true, "stream_options": {"include_usage": true},
    });
    let record = ChatClient::new(cluster.list_endpoints().last().unwrap(), TIMEOUT).record_request(request).await;
    assert_eq!(record.outcome, Outcome::Completed);
    record
}

async fn verify_record(testbed: &Testbed, cluster: &Cluster, record: &RequestRecord) -> Result<()> {
    Reference::start_processes(testbed, &cluster.options, 1).await?.verify_records(std::slice::from_ref(record)).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn joining_node_with_the_same_source_reads_its_shards_locally() -> Result<()> {
    const SOURCE: &str = "synthetic:tiny,layers=12,quant=Q4_K_M";
    let (testbed, mut cluster) = prepare_cluster(SOURCE, 2, "32 MB")?;
    cluster.start_creator().await?;
    cluster.wait_for_status("the creator alone is too small", TIMEOUT, |status| status.shortfall_bytes > 0).await?;
    let cache_directory = cluster.nodes[1].host_directory.join("cache");
    cluster.nodes[1].environment.push(("LAYERPOOL_CACHE_DIR".into(), cache_directory.display().to_string()));
    cluster.nodes[1].role_arguments.push(format!("--model={SOURCE}"));
    cluster.start_remaining_nodes()?;
    let status = cluster.wait_until_serving(TIMEOUT).await?;

    let chain = &status.chains[0];
    assert_eq!((chain.stages.len(), chain.slot_count, chain.context_tokens), (2, 2, 256));
    verify_record(&testbed, &cluster, &ask_question(&cluster).await).await?;
    assert_eq!(cluster.nodes[1].endpoint.fetch_status().await?.local.shard_bytes_received, 0);
    assert!(count_cached_bytes(&cluster) > 0, "the creator did not cache its manifest");
    assert!(!cache_directory.exists(), "the joining node hashed the whole model");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hub_model_waits_for_three_nodes_and_answers_sensibly() -> Result<()> {
    if skip_unless_downloading("hub_model_waits_for_three_nodes_and_answers_sensibly") {
        return Ok(());
    }
    let (testbed, mut cluster) = prepare_cluster(HUB_MODEL, 3, "170 MB")?;
    cluster.start_creator().await?;
    let is_short = |status: &ClusterStatus| status.shortfall_bytes > 0 && status.explanation.contains("not downloaded");
    cluster.wait_for_status("the creator alone reports the shortfall", TIMEOUT, is_short).await?;
    assert!(count_cached_bytes(&cluster) < 10_000);

    cluster.start_remaining_nodes()?;
    let status = cluster.wait_until_serving(TIMEOUT).await?;
    assert!(status.members.iter().all(|member| member.assigned_bytes > 0));
    assert!(count_cached_bytes(&cluster) > 269_000_000);
    let record = ask_question(&cluster).await;
    verify_record(&testbed, &cluster, &record).await?;
    assert!(record.text.contains("Paris"), "{}", record.text);
    assert_eq!(record.finish_reason.as_deref(), Some("stop"));

    let cached_bytes = count_cached_bytes(&cluster);
    let refusal = cluster.nodes[0].run_cli(&["model", "set", "hf:HuggingFaceTB/SmolLM2-360M-Instruct"]).unwrap_err();
    assert!(format!("{refusal:#}").contains("not downloaded, because the pool's memory is"), "{refusal:#}");
    assert!(count_cached_bytes(&cluster) < cached_bytes + 10_000);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn creator_without_disk_space_relays_the_hub_once_the_disks_suffice() -> Result<()> {
    if skip_unless_downloading("creator_without_disk_space_relays_the_hub_once_the_disks_suffice") {
        return Ok(());
    }
    let (testbed, mut cluster) = prepare_cluster(HUB_MODEL, 3, "500 MB")?;
    cluster.nodes[0].budget_bytes = 20_000_000;
    cluster.nodes[..2].iter_mut().for_each(|node| node.extra_arguments.push("--disk=20MB".into()));
    cluster.start_creator().await?;
    cluster.nodes[1].start_process()?;
    let lacks_disk = |status: &ClusterStatus| status.explanation.contains("not downloaded, because the pool's disks");
    cluster.wait_for_status("the disk shortfall is reported", TIMEOUT, lacks_disk).await?;

    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let record = ask_question(&cluster).await;
    verify_record(&testbed, &cluster, &record).await?;
    assert!(record.text.contains("Paris"));
    assert!(count_cached_bytes(&cluster) < 1_000_000);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_only_directory_with_spaces_and_accents_is_served_unchanged() -> Result<()> {
    let temporary_directory = tempfile::tempdir()?;
    let directory = temporary_directory.path().join("Modèles de l'été");
    let path = directory.join("modèle ñ.gguf");
    SyntheticSpec::build_small("qwen3moe").write_file(&path, &|_| {})?;
    fs::set_permissions(&path, fs::Permissions::from_mode(0o444))?;
    fs::set_permissions(&directory, fs::Permissions::from_mode(0o555))?;
    // Root may write regardless of permissions, so the absence of writes is checked too.
    let read_times = || anyhow::Ok((directory.metadata()?.modified()?, path.metadata()?.modified()?));
    let expected_times = read_times()?;

    let (testbed, mut cluster) = prepare_cluster(&directory.display().to_string(), 2, "100 MB")?;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let record = ask_question(&cluster).await;
    verify_record(&testbed, &cluster, &record).await?;
    assert_eq!(record.text.len(), 40);
    assert_eq!(read_times()?, expected_times);
    Ok(fs::set_permissions(&directory, fs::Permissions::from_mode(0o755))?)
}

/// The creator only hashes and sends, and the budgets of the `stage_count` other nodes only just suffice.
async fn serve_large_model(
    spec: SyntheticSpec,
    min_file_bytes: u64,
    stage_count: usize,
    budget: &str,
    max_anonymous_overhead_bytes: u64,
) -> Result<()> {
    let directory = tempfile::tempdir_in(TestbedOptions::new(Isolation::Loopback).work_directory)?;
    let path = directory.path().join("large.gguf");
    spec.write_file(&path, &|_| {})?;
    assert!(path.metadata()?.len() > min_file_bytes);
    let (testbed, mut cluster) = prepare_cluster(&path.display().to_string(), 1 + stage_count, budget)?;
    cluster.nodes[0].budget_bytes = 20_000_000;
    cluster.nodes.iter_mut().for_each(|node| node.extra_arguments.push(format!("--disk={budget}")));
    let start = std::time::Instant::now();
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(6 * TIMEOUT).await?;
    println!("serving after {:.0?}", start.elapsed());
    let record = ask_question(&cluster).await;
    for node in &mut cluster.nodes {
        let peak_bytes = node.measure_resources()?.peak_resident_bytes;
        println!("{}: peak {peak_bytes} bytes, budget {}", node.name, node.budget_bytes);
        assert!(peak_bytes <= node.budget_bytes + layerpool_platform::FIXED_OVERHEAD_BYTES);
        let status = fs::read_to_string(format!("/proc/{}/status", node.get_process()?.get_id()))?;
        let file_kibibytes = status.lines().find_map(|line| line.strip_prefix("RssFile:")?.split_whitespace().next());
        let anonymous_bytes = peak_bytes - (file_kibibytes.expect("Linux reports RssFile").parse::<u64>()? << 10);
        assert!(
            anonymous_bytes <= node.budget_bytes + max_anonymous_overhead_bytes,
            "{anonymous_bytes} anonymous bytes"
        );
        node.kill_process();
    }
    verify_record(&testbed, &cluster, &record).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs 23 GB of memory and 45 GB under TESTBED_WORK_DIR"]
async fn peak_memory_stays_within_budget_for_a_model_of_21_gigabytes() -> Result<()> {
    let moe = layerpool_model::Preset::Moe.get_spec();
    let spec = SyntheticSpec { hidden_size: 2048, head_count: 16, feed_forward_size: 512, expert_count: 64, ..moe };
    serve_large_model(spec, 21_000_000_000, 4, "5550 MB", 30_000_000).await
}

/// Each layer exceeds 4 GiB, and the vocabulary has 151,936 tokens.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs 17 GB of memory and 31 GB under TESTBED_WORK_DIR"]
async fn three_layers_of_the_full_size_model_equal_the_reference() -> Result<()> {
    let spec = SyntheticSpec { layer_count: 3, ..layerpool_model::Preset::Studio.get_spec() };
    serve_large_model(spec, 15_000_000_000, 3, "5800 MB", layerpool_platform::FIXED_OVERHEAD_BYTES).await
}

/// Writes a safetensors model of one small layer. Its tokens are the shortest words, and each split of one is a merge.
fn write_model_with_vocabulary(directory: &Path, token_count: usize) -> Result<()> {
    let mut tokens = Vec::from_iter(('a'..='z').map(String::from));
    for index in 0..token_count - 26 {
        tokens.push(format!("{}{}", tokens[index / 26], tokens[index % 26]));
    }
    let ids = std::collections::BTreeMap::from_iter(tokens.iter().map(String::as_str).zip(0..));
    let splits = tokens.iter().flat_map(|token| (1..token.len()).map(|index| token.split_at(index)));
    let tokenizer = json!({
        "pre_tokenizer": {"type": "ByteLevel", "add_prefix_space": false},
        "model": {"vocab": ids, "merges": Vec::from_iter(splits)},
    });
    fs::write(directory.join("tokenizer.json"), format!("{tokenizer:#}"))?;
    let config = json!({
        "model_type": "llama", "num_hidden_layers": 1, "hidden_size": 32, "intermediate_size": 32,
        "num_attention_heads": 1, "max_position_embeddings": 512, "rms_norm_eps": 1e-6, "rope_theta": 100,
        "vocab_size": token_count, "tie_word_embeddings": true, "eos_token_id": 25,
    });
    fs::write(directory.join("chat_template.jinja"), "{% for message in messages %}{{ message.content }}{% endfor %}")?;
    fs::write(directory.join("config.json"), config.to_string())?;

    let attention = ["q", "k", "v", "o"].map(|role| (format!("layers.0.self_attn.{role}_proj"), vec![32, 32]));
    let feed_forward = ["gate", "up", "down"].map(|role| (format!("layers.0.mlp.{role}_proj"), vec![32, 32]));
    let norms =
        ["norm", "layers.0.input_layernorm", "layers.0.post_attention_layernorm"].map(|name| (name.into(), vec![32]));
    let embedding = [("embed_tokens".into(), vec![token_count, 32])];
    let (mut header, mut end) = (json!({}), 0);
    for (name, shape) in [&attention[..], &feed_forward, &norms, &embedding].concat() {
        let start = end;
        end += 2 * shape.iter().product::<usize>();
        header[format!("model.{name}.weight")] = json!({"dtype": "BF16", "shape": shape, "data_offsets": [start, end]});
    }
    let header = header.to_string().into_bytes();
    let bytes = [&(header.len() as u64).to_le_bytes()[..], &header, &vec![0; end]].concat();
    Ok(fs::write(directory.join("model.safetensors"), bytes)?)
}

async fn wait_for_tokenizer(cluster: &Cluster) -> Result<()> {
    layerpool_testbed::wait_until("the API has loaded the tokenizer", TIMEOUT, async || {
        let models: serde_json::Value = cluster.nodes[0].endpoint.fetch_json("/v1/models").await?;
        anyhow::ensure!(models["data"][0].is_object(), "the models are {models}");
        Ok(())
    })
    .await
}

/// Serves a model of `token_count` tokens from one node, whose `budget` holds all but its tokenizer and grammar worker.
/// The shortfall in status is then the smallest budget for its only layer. The node gets that, so the plan fills it.
async fn serve_vocabulary(directory: &Path, token_count: usize, budget: &str) -> Result<Cluster> {
    write_model_with_vocabulary(directory, token_count)?;
    let (_, mut cluster) = prepare_cluster(&directory.display().to_string(), 1, budget)?;
    cluster.start_creator().await?;
    let is_planned = |status: &ClusterStatus| status.shortfall_bytes > 0 || !status.chains.is_empty();
    let shortfall_bytes = cluster.wait_for_status("the model is planned", TIMEOUT, is_planned).await?.shortfall_bytes;
    let node = &mut cluster.nodes[0];
    node.budget_bytes = node.budget_bytes.max(shortfall_bytes);
    node.run_cli(&["memory", &format!("{}B", node.budget_bytes)])?;
    let status = cluster.wait_until_serving(TIMEOUT).await?;
    assert!(status.members[0].assigned_bytes >= cluster.nodes[0].budget_bytes * 96 / 100);
    wait_for_tokenizer(&cluster).await?;
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn request_to_a_node_that_has_just_restarted_waits_for_its_tokenizer() -> Result<()> {
    let directory = tempfile::tempdir()?;
    write_model_with_vocabulary(directory.path(), 150_000)?;
    let (_testbed, mut cluster) = prepare_cluster(&directory.path().display().to_string(), 2, "1 GB")?;
    cluster.nodes[1].budget_bytes = 1_000_000;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let [stage, node] = cluster.nodes.get_disjoint_mut([0, 1])?;
    let client = ChatClient::new(&node.endpoint, TIMEOUT);
    let request = json!({
        "messages": [{"role": "user", "content": "a"}], "max_tokens": 1,
        "stream": true, "stream_options": {"include_usage": true},
    });
    client.complete_request(request.clone()).await?;
    // As in an upgrade, the stage is not known to run when the request arrives.
    node.kill_process();
    stage.pause_process()?;
    node.start_process()?;
    let deadline = tokio::time::Instant::now() + TIMEOUT;
    while node.endpoint.open_connection().await.is_err() {
        anyhow::ensure!(tokio::time::Instant::now() < deadline, "the API does not listen");
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let resume_stage = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        stage.resume_process()
    };
    tokio::try_join!(client.complete_request(request), resume_stage).map(drop)
}

/// The fixed overhead would hold one copy of this vocabulary, but not two.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn last_stage_shares_its_tokenizer_with_the_api() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut cluster = serve_vocabulary(directory.path(), 524_288, "110 MB").await?;
    let anonymous_bytes = cluster.nodes[0].measure_resources()?.anonymous_bytes;
    assert!(anonymous_bytes <= 110_000_000 + layerpool_platform::FIXED_OVERHEAD_BYTES, "{anonymous_bytes} bytes");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn last_stage_of_a_huge_vocabulary_stays_within_the_fixed_overhead_of_a_full_budget() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut cluster = serve_vocabulary(directory.path(), 720_896, "150 MB").await?;
    let node = &mut cluster.nodes[0];
    let request = json!({
        "messages": [{"role": "user", "content": "a"}], "max_tokens": 8,
        "response_format": {"type": "json_schema", "json_schema": {"schema": {"type": "null"}}},
        "stream": true, "stream_options": {"include_usage": true},
    });
    let client = ChatClient::new(&node.endpoint, TIMEOUT);
    assert_eq!(crate::access::limit_total_memory(node, client.complete_request(request)).await??.text, "null");
    let peak_bytes = node.measure_resources()?.peak_resident_bytes;
    println!("the peak is {peak_bytes} bytes; the budget is {}", node.budget_bytes);
    assert!(peak_bytes <= node.budget_bytes + layerpool_platform::FIXED_OVERHEAD_BYTES);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn source_of_a_large_vocabulary_stays_within_the_fixed_overhead() {
    let directory = tempfile::tempdir().unwrap();
    write_model_with_vocabulary(directory.path(), 262_144).unwrap();
    let (_testbed, mut cluster) = prepare_cluster(&directory.path().display().to_string(), 1, "1 MB").unwrap();
    cluster.start_creator().await.unwrap();
    cluster.wait_for_status("the model is read", TIMEOUT, |status| status.shortfall_bytes > 0).await.unwrap();
    wait_for_tokenizer(&cluster).await.unwrap();
    let peak_bytes = cluster.nodes[0].measure_resources().unwrap().peak_resident_bytes;
    let max_bytes = cluster.nodes[0].budget_bytes + layerpool_platform::FIXED_OVERHEAD_BYTES;
    assert!(peak_bytes <= max_bytes, "the peak is {peak_bytes} bytes; the limit is {max_bytes}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tokenizers_of_added_models_stay_within_the_overhead_of_a_node_without_free_memory() -> Result<()> {
    let (directory, (_testbed, mut cluster)) = (tempfile::tempdir()?, prepare_cluster("synthetic:micro", 2, "1 GB")?);
    cluster.nodes[1].budget_bytes = 1_000_000;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let names = Vec::from_iter((0..5).map(|index| format!("model-{index}")));
    for (index, name) in names.iter().enumerate() {
        let path = directory.path().join(name);
        fs::create_dir(&path)?;
        write_model_with_vocabulary(&path, 150_000 + index)?;
        cluster.nodes[0].run_cli(&["model", "add", &path.display().to_string(), "--name", name])?;
    }
    let node = &mut cluster.nodes[1];
    for name in &names {
        let request = json!({
            "model": name, "messages": [{"role": "user", "content": "a"}], "max_tokens": 1,
            "stream": true, "stream_options": {"include_usage": true},
        });
        ChatClient::new(&node.endpoint, TIMEOUT).complete_request(request).await?;
    }
    let models: serde_json::Value = node.endpoint.fetch_json("/v1/models").await?;
    assert_eq!(models["data"].as_array().map(Vec::len), Some(1 + names.len()));
    let anonymous_bytes = node.measure_resources()?.anonymous_bytes;
    assert!(anonymous_bytes <= node.budget_bytes + 30_000_000, "{anonymous_bytes} bytes");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tokenizer_of_a_node_without_layers_stays_within_the_overhead() -> Result<()> {
    let directory = tempfile::tempdir()?;
    write_model_with_vocabulary(directory.path(), 720_896)?;
    let (_testbed, mut cluster) = prepare_cluster(&directory.path().display().to_string(), 1, "1 MB")?;
    cluster.start_creator().await?;
    cluster.wait_for_status("the model is read", TIMEOUT, |status| status.shortfall_bytes > 0).await?;
    for _ in 0..2 {
        let client = ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT);
        let is_refused = async || {
            let outcome = client.record_request(json!({"messages": [{"role": "user", "content": "a"}]})).await.outcome;
            let is_expected =
                matches!(&outcome, Outcome::Refused { status: 503, message } if message.contains("for the tokenizer"));
            anyhow::ensure!(is_expected, "{outcome:?}");
            Ok(())
        };
        layerpool_testbed::wait_until("the node has no tokenizer", TIMEOUT / 10, is_refused).await?;
        let anonymous_bytes = cluster.nodes[0].measure_resources()?.anonymous_bytes;
        assert!(anonymous_bytes <= 1_000_000 + 30_000_000, "{anonymous_bytes} bytes");
        cluster.nodes[0].run_cli(&["memory", "60MB"])?;
        wait_for_tokenizer(&cluster).await?;
        let anonymous_bytes = cluster.nodes[0].measure_resources()?.anonymous_bytes;
        assert!(anonymous_bytes <= 60_000_000 + 30_000_000, "{anonymous_bytes} bytes");
        cluster.nodes[0].run_cli(&["memory", "1MB"])?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known bug tokenizer-of-node-without-layers")]
async fn node_without_layers_serves_a_huge_tokenizer_within_the_overhead() {
    let directory = tempfile::tempdir().unwrap();
    write_model_with_vocabulary(directory.path(), 720_896).unwrap();
    let (_testbed, mut cluster) = prepare_cluster(&directory.path().display().to_string(), 1, "1 MB").unwrap();
    cluster.start_creator().await.unwrap();
    cluster.wait_for_status("the model is read", TIMEOUT, |status| status.shortfall_bytes > 0).await.unwrap();
    let result = tokio::time::timeout(Duration::from_secs(15), wait_for_tokenizer(&cluster)).await;
    assert!(matches!(result, Ok(Ok(()))), "known bug tokenizer-of-node-without-layers: the model is not listed");
    let anonymous_bytes = cluster.nodes[0].measure_resources().unwrap().anonymous_bytes;
    assert!(anonymous_bytes <= cluster.nodes[0].budget_bytes + 30_000_000, "{anonymous_bytes} bytes");
}

/// In the fixture, the release with wire version 8 has planned this model in 135.8 MB, without its tokenizer.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stage_without_a_reservation_refuses_its_chain_until_the_tokenizer_fits() -> Result<()> {
    let directory = tempfile::tempdir()?;
    // The directory's name is part of the model's metadata.
    let source = directory.path().join("vocabulary").display().to_string();
    fs::create_dir(&source)?;
    write_model_with_vocabulary(source.as_ref(), 720_896)?;
    let (_testbed, mut cluster) = prepare_cluster(&source, 1, "142 MB")?;
    let node = &mut cluster.nodes[0];
    let fixture_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/data-directory-4-vocabulary/.");
    fs::create_dir_all(&node.data_directory)?;
    layerpool_testbed::run_to_completion(
        std::process::Command::new("cp").args(["-R", fixture_path]).arg(&node.data_directory),
    )?;
    let settings_path = node.data_directory.join("settings.json");
    fs::write(&settings_path, fs::read_to_string(&settings_path)?.replace("MODEL_DIRECTORY", &source))?;
    node.role_arguments.clear();
    node.start_process()?;
    let has_refused = async || {
        let log = node.read_log()?;
        let is_refusal =
            |line: &str| line.contains("cannot load this node's layers") && line.contains("for the tokenizer");
        anyhow::ensure!(log.lines().any(is_refusal), "{log}");
        Ok(())
    };
    layerpool_testbed::wait_until("the stage refuses its chain", TIMEOUT / 3, has_refused).await?;
    node.wait_for_api(TIMEOUT).await?;
    node.run_cli(&["memory", "400MB"])?;
    cluster.wait_until_serving(TIMEOUT).await?;
    wait_for_tokenizer(&cluster).await
}
