//! Messages that take longer than the silence timeout to arrive.

use super::*;
use layerpool_transport::{Connection, Service};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Forwards 200 bytes a second from `router` to `first_stage`, and everything in the other direction.
async fn forward_slowly(router: Connection, first_stage: Connection) -> std::io::Result<()> {
    let (mut router_reader, mut router_writer) = tokio::io::split(router);
    let (mut stage_reader, mut stage_writer) = tokio::io::split(first_stage);
    let upload = async {
        let mut bytes = [0; 50];
        while let length @ 1.. = router_reader.read(&mut bytes).await? {
            stage_writer.write_all(&bytes[..length]).await?;
            stage_writer.flush().await?;
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
        Ok(())
    };
    tokio::try_join!(upload, tokio::io::copy(&mut stage_reader, &mut router_writer)).map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prompt_whose_upload_outlasts_the_silence_timeout_is_estimated_and_answered() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut cluster = Cluster::start_nodes("llama", &mut random).await;
    let _stages = [1, 2].map(|epoch| cluster.start_chain(&cluster.build_chain(epoch, &[(0, 0)])));
    let (proxy, first_node) = (cluster.transports[1].clone(), cluster.transports[0].get_node_id());
    cluster.table.send_modify(|table| table.routes.iter_mut().for_each(|route| route.first_node = proxy.get_node_id()));
    let mut connections = proxy.listen_for_service(Service::Requests);
    tokio::spawn(async move {
        while let Some(router) = connections.recv().await {
            tokio::spawn(forward_slowly(router, proxy.connect_to_node(first_node, Service::Requests).await.unwrap()));
        }
    });
    // Each token takes one byte.
    let request = make_request(&mut random, &[], 1000, 2);
    assert_eq!(collect_outcome(cluster.submit_request(3, &request)).await.tokens, cluster.generate_expected(&request));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prompts_that_exceed_the_stages_buffers_cross_a_long_chain_beside_a_cancelled_one() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut cluster = Cluster::start_nodes("llama", &mut random).await;
    // Most stages share one compute thread, so that chunks wait for them.
    let placement = Vec::from_iter((0..LAYER_COUNT).map(|layer| (layer.min(2) as usize, layer)));
    let _stages = cluster.start_chain(&cluster.build_chain(1, &placement));
    let requests = [1500, 2000, 1800, 20].map(|length| make_request(&mut random, &[], length, 3));
    assert!(requests[0].prompt.len() > (WINDOW_BATCH_COUNT * cluster.profile.max_batch_rows) as usize);
    let [first, cancelled, third, short] = [0, 1, 2, 3].map(|index| cluster.submit_request(index, &requests[index]));
    assert_eq!(collect_outcome(first).await.tokens, cluster.generate_expected(&requests[0]));
    drop(cancelled);
    for (events, request) in [(third, &requests[2]), (short, &requests[3])] {
        assert_eq!(collect_outcome(events).await.tokens, cluster.generate_expected(request));
    }
}
