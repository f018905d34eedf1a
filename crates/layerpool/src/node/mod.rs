//! A running node: connects the crates to each other.

mod access;
mod admin;
mod backend;
mod chain_worker;
mod cpu_shortage;
pub mod data_directory;
pub mod defaults;
mod doctor;
mod download_check;
mod fetch_check;
mod ledger;
mod local_copy;
mod metadata;
mod owner;
mod page_cache;
mod peers;
mod preparation;
mod progress;
mod replan;
mod request_directory;
mod routes;
pub mod source;
mod speed;
mod speed_history;
mod status;
mod storage_facts;
mod worker;

pub use backend::NodeBackend;

use access::AccessManager;
use anyhow::Context;
use data_directory::DataDirectory;
use layerpool_api::{Progress, ServedModel};
use layerpool_control::{ChainView, Control, ControlView, StoredState};
use layerpool_engine::{Isa, MAX_CONCURRENT_LOAD_COUNT};
use layerpool_membership::{Membership, MembershipConfig};
use layerpool_page_store::{PageService, PageStore};
use layerpool_pipeline::{ComputeThread, Router, StageHost};
use layerpool_planner::get_usable_bytes;
use layerpool_store::{Priority, ShardExchange, Store};
use layerpool_transport::{ClusterCredentials, Identity, Transport};
use layerpool_types::{Availability, Chain, NodeFacts, NodeId, ShardSet, Stage, WorkerReport};
use ledger::MemoryLedger;
use parking_lot::Mutex;
use request_directory::RequestDirectory;
use speed::SpeedMonitor;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

/// The delay after a background task has failed for a local reason, such as a full disk.
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// A shorter prefix of an id could match a machine or a key by accident.
const MIN_ID_PREFIX_LENGTH: usize = 6;

/// What the machine's owner allows now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub budget_bytes: u64,
    pub availability: Availability,
}

pub struct Node {
    pub data_directory: Arc<DataDirectory>,
    pub transport: Transport,
    pub membership: Membership,
    control: Control,
    access: Arc<AccessManager>,
    requests: Arc<RequestDirectory>,
    store: Store,
    exchange: ShardExchange,
    pages: Arc<PageService>,
    host: Arc<StageHost>,
    router: Router,
    ledger: MemoryLedger,
    disk_budget_bytes: u64,
    isa: Isa,
    load_thread_count: usize,
    limits: watch::Sender<Limits>,
    reports: watch::Sender<WorkerReport>,
    /// The error says why there is none.
    served_model: Mutex<Result<Arc<ServedModel>, String>>,
    source_progress: Mutex<Option<Progress>>,
    /// Until then, or until it is `None`, the source of an earlier run may still appear in the store.
    source_deadline: watch::Sender<Option<Instant>>,
    download_shortfall: Mutex<Option<download_check::DownloadShortfall>>,
    peer_progress: Mutex<progress::PeerProgress>,
    conditions: Mutex<owner::Conditions>,
    departure: Notify,
}

impl Node {
    /// Starts a node whose tasks run until the process exits.
    pub async fn start_services(
        data_directory: DataDirectory,
        credentials: ClusterCredentials,
        isa: Isa,
    ) -> anyhow::Result<Arc<Self>> {
        let (path, settings) = (data_directory.get_path().to_owned(), data_directory.get_settings());
        let budget_bytes = defaults::resolve_memory_budget(settings.memory_bytes);
        let thread_count = settings.thread_count.unwrap_or_else(defaults::get_default_thread_count);
        let listen = settings.get_listen_address();

        let compute = ComputeThread::start_threads(thread_count, isa)?;
        let speed_monitor = SpeedMonitor::obtain_first_speed(
            compute.clone(),
            &path,
            (thread_count, isa),
            get_usable_bytes(budget_bytes),
        )
        .await;
        let speed_monitor =
            speed_monitor.inspect_err(|error| tracing::error!("this node will take no layers: {error:#}")).ok();
        let store = Store::open_directory(&path.join("shards"), 0)?;
        let page_store = Arc::new(PageStore::open_directory(&path.join("pages")));
        let used_bytes = store.get_used_bytes() + page_store.get_status().stored_bytes;
        let get_default_disk = || layerpool_platform::get_default_disk_budget(&path, used_bytes);
        let disk_budget_bytes = settings.disk_bytes.map_or_else(get_default_disk, Ok)?;
        store.set_disk_budget(disk_budget_bytes);
        store.attach_cache(Arc::new(page_cache::PageDisk(page_store.clone())));
        let facts = NodeFacts {
            name: settings.get_name(),
            version: env!("CARGO_PKG_VERSION").into(),
            budget_bytes,
            disk_budget_bytes,
            speed: speed_monitor.as_ref().map(SpeedMonitor::get_speed),
            cpu_share_percent: None,
            availability: Availability::Available,
            model_preparation: None,
            holdings: store.watch_holdings().borrow().clone(),
            ..NodeFacts::default()
        };
        let identity = Identity::load_or_create(&path)?;
        let stored_state = StoredState::load_or_create(&path, settings.is_creator.then(|| identity.get_node_id()))?;
        let admission = stored_state.build_admission(credentials.secret);
        let transport = Transport::bind_address(identity, credentials.cluster_id, admission, listen).await;
        let transport = transport.with_context(|| format!("cannot listen on {listen}; pass another --listen"))?;
        let config = MembershipConfig {
            is_discovery_enabled: settings.uses_discovery(),
            is_founder: settings.is_creator,
            peers: settings.peers,
            hints: settings.hints,
            data_directory: Some(path),
        };
        let membership = Membership::start_service(transport.clone(), config, facts)?;
        let reports = watch::Sender::default();
        let control = Control::start_service(transport.clone(), membership.clone(), stored_state, reports.subscribe());
        let directory =
            peers::GossipDirectory { node_id: transport.get_node_id(), members: membership.watch_members() };
        let directory = Arc::new(directory);
        let link_directory = directory.clone();
        let estimate_link = Box::new(move |peer| link_directory.estimate_download_path(peer));
        let pages = PageService::start_service(page_store, transport.clone(), estimate_link)?;
        let routing_table = watch::Sender::default();
        let data_directory = Arc::new(data_directory);
        let node = Arc::new(Self {
            access: AccessManager::start_service(
                control.clone(),
                membership.clone(),
                transport.clone(),
                data_directory.clone(),
            ),
            requests: RequestDirectory::start_service(control.clone(), membership.clone(), transport.clone()),
            exchange: ShardExchange::start_service(store.clone(), transport.clone(), directory.clone()),
            host: StageHost::start_service(
                transport.clone(),
                compute,
                pages.clone(),
                Arc::new(move |peer| directory.estimate_hop(peer)),
                !settings.is_speculation_disabled,
            ),
            router: Router::new(transport.clone(), routing_table.subscribe()),
            data_directory,
            transport,
            membership,
            control,
            store,
            pages,
            ledger: MemoryLedger::default(),
            disk_budget_bytes,
            isa,
            load_thread_count: thread_count.min(MAX_CONCURRENT_LOAD_COUNT),
            limits: watch::Sender::new(Limits { budget_bytes, availability: Availability::Available }),
            reports,
            served_model: Mutex::new(Err("the cluster has no model yet".into())),
            source_progress: Mutex::default(),
            source_deadline: watch::Sender::new(Some(Instant::now() + source::REOPEN_TIMEOUT)),
            download_shortfall: Mutex::default(),
            peer_progress: Mutex::default(),
            conditions: Mutex::default(),
            departure: Notify::new(),
        });
        // A stored pause takes effect before any chain can load.
        node.update_conditions(|_| {});
        tokio::spawn(node.clone().monitor_machine());
        tokio::spawn(node.clone().publish_cpu_shortages(thread_count));
        tokio::spawn(node.clone().exchange_progress());
        tokio::spawn(worker::reconcile_chains(node.clone()));
        tokio::spawn(metadata::follow_served_model(node.clone()));
        tokio::spawn(node.clone().publish_facts());
        tokio::spawn(node.clone().publish_storage_facts());
        tokio::spawn(node.clone().publish_routes(routing_table));
        tokio::spawn(node.clone().follow_cache_generation());
        tokio::spawn(node.clone().follow_page_sources());
        tokio::spawn(node.clone().copy_backup_shards());
        if let Some(speed_monitor) = speed_monitor {
            tokio::spawn(speed_monitor.repeat_measurements(node.clone()));
        }
        Ok(node)
    }

    fn get_id(&self) -> NodeId {
        self.transport.get_node_id()
    }

    fn get_view(&self) -> Arc<ControlView> {
        self.control.watch_view().borrow().clone()
    }

    fn list_own_chains<'a>(&'a self, view: &'a ControlView) -> impl Iterator<Item = &'a ChainView> {
        view.chains.iter().filter(|chain| self.list_own_stages(&chain.chain).next().is_some())
    }

    fn list_own_stages<'a>(&self, chain: &'a Chain) -> impl Iterator<Item = (usize, &'a Stage)> + use<'a> {
        let id = self.get_id();
        chain.stages.iter().enumerate().filter(move |(_, stage)| stage.node == id)
    }

    fn list_own_shards(&self, chain: &Chain) -> ShardSet {
        self.list_own_stages(chain).flat_map(|(_, stage)| stage.list_shards(chain.get_layer_count())).collect()
    }

    /// Runs `apply_value` for each new value that `select_value` finds in the view. A newer value cancels the run, and a
    /// failed run is repeated.
    async fn follow_view<T: Clone + PartialEq, F: Future<Output = anyhow::Result<()>>>(
        &self,
        select_value: impl Fn(&ControlView) -> Option<T>,
        apply_value: impl Fn(T) -> F,
    ) {
        let mut views = self.control.watch_view();
        loop {
            let value = select_value(&views.borrow_and_update());
            let apply_until_done = async {
                while let Some(value) = value.clone()
                    && let Err(error) = apply_value(value).await
                {
                    tracing::warn!("{error:#}");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                std::future::pending().await
            };
            tokio::select! {
                () = apply_until_done => {}
                result = views.wait_for(|view| select_value(view) != value) => if result.is_err() { return },
            }
        }
    }

    async fn publish_facts(self: Arc<Self>) -> Result<(), watch::error::RecvError> {
        let (mut holdings, mut limits) = (self.store.watch_holdings(), self.limits.subscribe());
        loop {
            self.membership.update_facts(|facts| {
                facts.holdings = holdings.borrow_and_update().clone();
                Limits { budget_bytes: facts.budget_bytes, availability: facts.availability } =
                    *limits.borrow_and_update();
            });
            tokio::select! {
                result = holdings.changed() => result?,
                result = limits.changed() => result?,
            }
        }
    }

    async fn copy_backup_shards(self: Arc<Self>) {
        let select_shards = |view: &ControlView| {
            Some((view.workload.as_ref().filter(|_| view.is_confirmed)?.model, view.backup_shards.clone()))
        };
        self.wait_for_source().await;
        self.follow_view(select_shards, async |(model, keys)| {
            self.exchange
                .fetch_shards(model, &keys, Priority::Background, |_, _| {})
                .await
                .context("cannot copy backup shards")
        })
        .await;
    }
}
