//! A running node: connects the crates to each other.

mod access;
mod added_models;
mod admin;
mod backend;
mod context;
mod cpu_shortage;
pub mod data_directory;
pub mod defaults;
mod disk_budget;
mod disk_speed;
mod doctor;
mod draft_status;
mod exchanges;
mod fetch_check;
mod jobs;
mod key_usage;
mod ledger;
mod metadata;
mod model_names;
pub mod models;
pub mod name_confirmation;
mod names;
mod owner;
mod page_cache;
mod peers;
mod progress;
mod replan;
mod request_directory;
mod routes;
mod shared_prompts;
mod speed;
mod speed_history;
mod speed_report;
mod stall;
mod start_options;
mod status;
mod tokenizer_memory;
mod traffic;
pub mod upgrade;
mod worker;

use access::AccessManager;
use context::NodeContext;
use data_directory::DataDirectory;
use layerpool_api::ServedModel;
use layerpool_engine::{Isa, MAX_CONCURRENT_LOAD_COUNT};
use layerpool_page_store::{PageService, PageStore};
use layerpool_pipeline::{ComputeThread, SchedulerOptions, StageHost};
use layerpool_planner::get_usable_bytes;
use layerpool_store::{ShardExchange, Store};
use layerpool_transport::ClusterCredentials;
use layerpool_types::{Availability, NodeFacts, StorageFacts};
use ledger::MemoryLedger;
use models::ShardSupply;
use owner::OwnerControls;
use page_cache::PageCache;
use progress::LoadProgress;
use replan::PlanCommands;
use request_directory::RequestDirectory;
use routes::Routes;
use speed::SpeedMonitor;
use status::StatusBuilder;
use std::sync::Arc;
use tokio::sync::watch;
use worker::Worker;

/// A shorter prefix of an id could match a machine or a key by accident.
const MIN_ID_PREFIX_LENGTH: usize = 6;

/// The parts of a node. Each owns its state and its tasks, and none refers back to this.
pub struct Node {
    pub context: NodeContext,
    pub shards: Arc<ShardSupply>,
    pub plan_commands: PlanCommands,
    owner: Arc<OwnerControls>,
    worker: Arc<Worker>,
    routes: Arc<Routes>,
    added_models: Arc<added_models::AddedModels>,
    /// The error says why there is none.
    served_model: watch::Receiver<Result<Arc<ServedModel>, String>>,
    page_cache: Arc<PageCache>,
    access: Arc<AccessManager>,
    requests: Arc<RequestDirectory>,
    speed: speed_report::SpeedReporter,
    status: StatusBuilder,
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
        let get_default_disk = || disk_budget::measure_default_budget(&store, &page_store);
        let disk_budget_bytes = settings.disk_bytes.map_or_else(get_default_disk, Ok)?;
        store.set_disk_budget(disk_budget_bytes);
        store.attach_cache(Arc::new(page_cache::PageDisk(page_store.clone())));
        let has_model_request = settings.models.unfinished_start.is_some();
        let job_disk = layerpool_jobs::Disk::open_directory(&path.join("jobs"));
        let facts = NodeFacts {
            name: settings.get_name(),
            version: env!("CARGO_PKG_VERSION").into(),
            budget_bytes,
            disk_budget_bytes,
            speed: speed_monitor.as_ref().map(SpeedMonitor::get_speed),
            cpu_share_percent: None,
            availability: Availability::Available,
            model_preparation: None,
            has_model_request,
            has_jobs: job_disk.has_records(),
            storage: StorageFacts { is_opening_source: true, ..StorageFacts::default() },
            has_unloaded_stage: true,
            disk_read_bytes_per_second: disk_speed::measure_disk_rate(&path, budget_bytes),
            holdings: store.watch_holdings().borrow().durable.clone(),
            ..NodeFacts::default()
        };
        let reports = watch::Sender::default();
        let context =
            NodeContext::connect_to_cluster(data_directory, credentials, facts, job_disk, reports.subscribe()).await?;

        let transport = &context.transport;
        tokio::spawn(context.data_directory.clone().retry_failed_writes());
        tokio::spawn(ledger::release_heap_periodically(transport.get_clock()));
        if settings.disk_bytes.is_none() {
            tokio::spawn(disk_budget::raise_default_budget(store.clone(), page_store.clone(), context.clone()));
        }
        let directory = Arc::new(peers::GossipDirectory {
            node_id: context.get_id(),
            members: context.membership.watch_members(),
            views: context.control.watch_view(),
        });
        let loss_directory = directory.clone();
        transport.set_loss_predicate(move |peer, round_trip| loss_directory.needs_tunnel(peer, round_trip));
        let members = context.membership.watch_members();
        transport.set_suspicion_predicate(move |peer| peers::is_suspected(&members.borrow(), &peer));
        let exchange = ShardExchange::start_service(store.clone(), transport.clone(), directory.clone());
        let link_directory = directory.clone();
        let estimate_link = Box::new(move |peer| link_directory.estimate_download_path(peer));
        let pages = PageService::start_service(page_store, transport.clone(), estimate_link)?;
        let host = StageHost::start_service(
            transport.clone(),
            compute,
            pages.clone(),
            path.join("leases"),
            Arc::new(move |peer| directory.estimate_hop(peer)),
            SchedulerOptions {
                is_speculation_enabled: !settings.is_speculation_disabled,
                extra_session_count: settings.extra_session_count,
            },
        );
        let views = context.control.watch_view();
        let resolve_name = move |name, use_case| model_names::resolve_name(&views.borrow(), name, use_case);
        host.name_resolver.set_function(Box::new(resolve_name));
        let routes = Routes::start_service(context.clone(), host.name_resolver.clone());
        tokio::spawn(cpu_shortage::publish_cpu_shortages(context.clone(), thread_count));
        tokio::spawn(traffic::publish_traffic(context.clone(), host.clone()));

        let ledger = Arc::new(MemoryLedger::default());
        let owner = OwnerControls::start_service(context.clone(), ledger.clone(), budget_bytes);
        tokio::spawn(ledger.clone().update_grammar_budget(owner.watch_limits()));
        let shards = ShardSupply::start_service(context.clone(), store, exchange);
        let page_cache = PageCache::start_service(context.clone(), pages, host.clone(), routes.router.clone());
        let progress = LoadProgress::start_service(context.clone(), reports.subscribe());
        let load_thread_count = thread_count.min(MAX_CONCURRENT_LOAD_COUNT);
        let worker = Arc::new(Worker {
            context: context.clone(),
            shards: shards.clone(),
            host: host.clone(),
            ledger,
            limits: owner.watch_limits(),
            reports,
            isa,
            load_thread_count,
            experts: worker::ExpertReads::new(load_thread_count),
        });
        tokio::spawn(worker.clone().run_core());
        tokio::spawn(worker.clone().publish_load_state());
        if let Some(speed_monitor) = speed_monitor {
            tokio::spawn(speed_monitor.repeat_measurements(worker.clone()));
        }
        let requests = RequestDirectory::start_service(context.clone(), worker.reports.subscribe());
        let node = Arc::new(Self {
            speed: speed_report::SpeedReporter::start_service(worker.clone(), requests.clone()),
            added_models: added_models::AddedModels::start_service(worker.clone()),
            access: AccessManager::start_service(context.clone()),
            served_model: metadata::follow_served_model(context.clone(), shards.clone(), owner.watch_limits()),
            status: StatusBuilder {
                context: context.clone(),
                shards: shards.clone(),
                page_cache: page_cache.clone(),
                progress,
                host: host.clone(),
                ledger: worker.ledger.clone(),
            },
            plan_commands: PlanCommands::new(
                context.clone(),
                owner.clone(),
                shards.clone(),
                page_cache.clone(),
                requests.clone(),
                host,
            ),
            requests,
            context,
            shards,
            owner,
            worker,
            routes,
            page_cache,
        });
        tokio::spawn(node.clone().serve_start_options());
        node.start_prompt_caching();
        Ok(node)
    }
}
