//! One store on a real directory, and several over loopback connections.

use layerpool_page_store::*;
use layerpool_transport::{Transport, testing::create_loopback_cluster};
use layerpool_types::{CacheScope, ContentHash, LinkEstimate};
use std::{
    fs,
    ops::Range,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};
use tempfile::TempDir;

const FORMAT: PageFormat = PageFormat { model: ContentHash([1; 32]), numerics_fingerprint: 2 };
const SCOPE: CacheScope = CacheScope([3; 32]);
const SECTION_BYTES: usize = 1000;
/// Of four sections.
const FILE_BYTES: u64 = 4 * (SECTION_BYTES as u64 + 28);

struct Disk {
    directory: TempDir,
    store: Arc<PageStore>,
}

impl Disk {
    fn create_empty() -> Self {
        Self::open_directory(tempfile::tempdir().unwrap())
    }

    fn open_directory(directory: TempDir) -> Self {
        let store = Arc::new(PageStore::open_directory(directory.path()));
        store.set_budget(u64::MAX);
        Self { directory, store }
    }

    fn write_page(&self, key: &PageKey, sections: Range<u32>, age_seconds: u64) {
        let used_at = SystemTime::now() - Duration::from_secs(age_seconds);
        let stamp = WriteStamp { generation: self.store.get_generation(), used_at };
        self.store.write_page(key, sections.clone(), &mut build_plaintext(sections), stamp);
    }

    /// Also checks the bytes of the sections that were read.
    fn list_missing_sections(&self, key: &PageKey, sections: Range<u32>) -> Vec<u32> {
        let mut bytes = vec![0; sections.len() * SECTION_BYTES];
        let missing_sections = self.store.read_page(key, sections.clone(), &mut bytes);
        for (section, part) in sections.zip(bytes.chunks(SECTION_BYTES)) {
            assert!(
                missing_sections.contains(&section) || part == build_plaintext(section..section + 1),
                "section {section}"
            );
        }
        missing_sections
    }

    fn has_page(&self, token: u32) -> bool {
        self.list_missing_sections(&derive_key(token), 0..4).is_empty()
    }

    fn list_files(&self) -> Vec<PathBuf> {
        let list_paths = |path: PathBuf| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
        list_paths(self.directory.path().into()).flat_map(list_paths).collect()
    }

    fn start_service(&self, transport: &Transport) -> Arc<PageService> {
        self.start_service_at_rate(transport, 1 << 33)
    }

    fn start_service_at_rate(&self, transport: &Transport, bits_per_second: u64) -> Arc<PageService> {
        let link = LinkEstimate { bits_per_second, round_trip_microseconds: 1, ..Default::default() };
        PageService::start_service(self.store.clone(), transport.clone(), Box::new(move |_| Some(link))).unwrap()
    }
}

fn build_plaintext(sections: Range<u32>) -> Vec<u8> {
    sections.flat_map(|section| [b'a' + section as u8; SECTION_BYTES]).collect()
}

fn derive_key(token: u32) -> PageKey {
    FORMAT.derive_root_key(SCOPE).derive_child(&[token; 64])
}

async fn wait_until(condition: impl Fn() -> bool) {
    for _ in 0..3000 {
        if condition() {
            return;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    panic!("the condition did not hold within 30 s");
}

#[test]
fn pages_survive_a_restart_and_other_cuts() {
    let disk = Disk::create_empty();
    disk.write_page(&derive_key(0), 0..4, 0);
    disk.write_page(&derive_key(0), 4..6, 0);
    let disk = Disk::open_directory(disk.directory);
    assert_eq!(disk.list_missing_sections(&derive_key(0), 2..8), [6, 7]);
}

#[test]
fn another_scope_model_numerics_fingerprint_or_prefix_neither_finds_nor_decrypts_a_page() {
    let other_parents = [
        FORMAT.derive_root_key(CacheScope([4; 32])),
        PageFormat { model: ContentHash([2; 32]), ..FORMAT }.derive_root_key(SCOPE),
        PageFormat { numerics_fingerprint: 3, ..FORMAT }.derive_root_key(SCOPE),
        derive_key(1),
    ];
    for other_key in other_parents.map(|parent| parent.derive_child(&[0; 64])) {
        let (disk, other_disk) = (Disk::create_empty(), Disk::create_empty());
        disk.write_page(&derive_key(0), 0..4, 0);
        assert_eq!(disk.list_missing_sections(&other_key, 0..4), [0, 1, 2, 3]);
        let contents = fs::read(&disk.list_files()[0]).unwrap();
        assert!(!contents.windows(8).any(|window| window.iter().all(|&byte| byte == window[0])));

        other_disk.write_page(&other_key, 0..4, 0);
        fs::write(&other_disk.list_files()[0], contents).unwrap();
        assert_eq!(other_disk.list_missing_sections(&other_key, 0..4), [0, 1, 2, 3]);
    }
}

#[test]
fn damaged_file_is_a_miss_and_is_deleted() {
    let corruptions: [fn(&mut Vec<u8>); 6] = [
        |bytes| bytes[1500] ^= 1,
        |bytes| bytes[4050] ^= 0x80,
        |bytes| bytes.truncate(2000),
        |bytes| bytes.clear(),
        |bytes| bytes[512..1024].fill(0),
        // Whole sections with their authenticators, at the offsets of other sections.
        |bytes| {
            bytes[..4 * SECTION_BYTES].rotate_left(SECTION_BYTES);
            bytes[4 * SECTION_BYTES..].rotate_left(28);
        },
    ];
    for (corrupt_bytes, is_restarted) in corruptions.into_iter().flat_map(|corrupt| [(corrupt, false), (corrupt, true)])
    {
        let mut disk = Disk::create_empty();
        disk.write_page(&derive_key(0), 0..4, 0);
        let path = disk.list_files().remove(0);
        let mut bytes = fs::read(&path).unwrap();
        corrupt_bytes(&mut bytes);
        fs::write(&path, bytes).unwrap();
        if is_restarted {
            disk = Disk::open_directory(disk.directory);
        }
        assert!(!disk.has_page(0));
        assert_eq!((disk.list_files().len(), disk.store.get_status().stored_bytes), (0, 0));
    }
}

#[test]
fn deleted_or_unwritable_directory_costs_only_its_pages() {
    let disk = Disk::create_empty();
    disk.write_page(&derive_key(0), 0..4, 0);
    let generation_path = disk.directory.path().join("0");
    fs::remove_dir_all(&generation_path).unwrap();
    fs::write(&generation_path, "").unwrap();
    disk.write_page(&derive_key(1), 0..4, 0);
    assert_eq!([0, 1].map(|token| disk.has_page(token)), [false; 2]);
    fs::remove_file(&generation_path).unwrap();
    disk.write_page(&derive_key(1), 0..4, 0);
    assert_eq!((disk.has_page(1), disk.store.get_status().stored_bytes), (true, FILE_BYTES));
}

#[test]
fn least_recently_used_pages_yield_to_the_budget_and_expire() {
    let disk = Disk::create_empty();
    (0..3).for_each(|token| disk.write_page(&derive_key(token), 0..4, 1000 - u64::from(token)));
    assert!(disk.store.touch_page(&derive_key(0), 0..4, SystemTime::now()));
    let disk = Disk::open_directory(disk.directory);
    disk.store.set_budget(3 * FILE_BYTES);
    disk.write_page(&derive_key(3), 0..4, 500);
    disk.write_page(&derive_key(4), 0..4, 2000);
    assert_eq!([0, 1, 2, 3, 4].map(|token| disk.has_page(token)), [true, false, true, true, false]);
    disk.store.set_budget(2 * FILE_BYTES);
    assert_eq!(disk.list_files().len(), 2);
    disk.store.delete_expired(SystemTime::now() + EXPIRY_DURATION - Duration::from_secs(250));
    assert_eq!((disk.list_files().len(), disk.has_page(0)), (1, true));
}

#[test]
fn new_generation_deletes_all_pages_and_refuses_earlier_writes() {
    let disk = Disk::create_empty();
    disk.write_page(&derive_key(0), 0..4, 0);
    let disk = Disk::open_directory(disk.directory);
    disk.store.set_generation(1);
    let stamp = WriteStamp { generation: 0, used_at: SystemTime::now() };
    disk.store.write_page(&derive_key(1), 0..4, &mut build_plaintext(0..4), stamp);
    assert_eq!(disk.list_files().len(), 0);
    disk.write_page(&derive_key(2), 0..4, 0);
    let disk = Disk::open_directory(disk.directory);
    disk.store.set_generation(1);
    assert!(disk.has_page(2));
}

#[tokio::test]
async fn backup_copies_only_its_sections_of_the_current_model() {
    let (transports, disks) = (create_loopback_cluster(2).await, [(); 2].map(|()| Disk::create_empty()));
    let services = [0, 1].map(|index| disks[index].start_service(&transports[index]));
    disks[0].write_page(&PageFormat { numerics_fingerprint: 1, ..FORMAT }.derive_root_key(SCOPE), 0..8, 0);
    disks[0].write_page(&derive_key(0), 0..8, 0);
    let sources = [((transports[0].get_node_id(), CopyPurpose::Backup), [1, 2, 5, 6].into())];
    services[1].set_sources(FORMAT, sources.into());
    wait_until(|| disks[1].list_missing_sections(&derive_key(0), 0..8) == [0, 3, 4, 7]).await;
    disks[0].write_page(&derive_key(1), 0..8, 0);
    wait_until(|| disks[1].list_missing_sections(&derive_key(1), 0..8) == [0, 3, 4, 7]).await;
    assert_eq!(disks[1].store.get_status().stored_bytes, 2 * FILE_BYTES);
}

#[tokio::test]
async fn backup_copies_evicted_and_skipped_pages_once_its_disk_has_room() {
    let (transports, disks) = (create_loopback_cluster(2).await, [(); 2].map(|()| Disk::create_empty()));
    let services = [0, 1].map(|index| disks[index].start_service(&transports[index]));
    (0..3).for_each(|token| disks[0].write_page(&derive_key(token), 0..4, 100 * u64::from(token)));
    let list_copies = || [0, 1, 2].map(|token| disks[1].has_page(token));
    disks[1].store.set_budget(2 * FILE_BYTES);
    services[1].set_sources(FORMAT, [((transports[0].get_node_id(), CopyPurpose::Backup), (0..4).collect())].into());
    wait_until(|| list_copies() == [true, true, false] && services[1].sum_skipped_bytes() == FILE_BYTES).await;
    disks[1].store.set_budget(FILE_BYTES);
    assert_eq!(list_copies(), [true, false, false]);
    disks[1].store.set_budget(3 * FILE_BYTES);
    wait_until(|| list_copies() == [true; 3] && services[1].get_status().pending_source_count == 0).await;
    assert_eq!(services[1].sum_skipped_bytes(), 0);
}

#[tokio::test]
async fn evicted_page_of_a_running_session_counts_as_missing() {
    let (transports, disks) = (create_loopback_cluster(2).await, [(); 2].map(|()| Disk::create_empty()));
    let services = [0, 1].map(|index| disks[index].start_service(&transports[index]));
    let missing_bytes = services[1].watch_missing_bytes();
    disks[0].write_page(&derive_key(0), 0..4, 300);
    disks[1].store.set_budget(2 * FILE_BYTES);
    services[1].set_sources(FORMAT, [((transports[0].get_node_id(), CopyPurpose::Backup), (0..4).collect())].into());
    wait_until(|| disks[1].has_page(0) && *missing_bytes.borrow() == MissingBytes::default()).await;
    // The page 1 of a running session makes room for those of a later one.
    disks[0].write_page(&derive_key(1), 0..4, 200);
    wait_until(|| disks[1].has_page(1)).await;
    (2..4).for_each(|token| disks[0].write_page(&derive_key(token), 0..4, 100));
    disks[0].store.touch_page(&derive_key(1), 0..4, SystemTime::now() - Duration::from_millis(199_900));
    wait_until(|| missing_bytes.borrow().lost_bytes >= FILE_BYTES).await;
    disks[1].store.set_budget(4 * FILE_BYTES);
    wait_until(|| disks[1].has_page(1) && *missing_bytes.borrow() == MissingBytes::default()).await;
}

#[tokio::test]
async fn page_of_a_session_that_outlasts_a_clearing_counts_as_missing() {
    let (transports, disk) = (create_loopback_cluster(1).await, Disk::create_empty());
    let service = disk.start_service(&transports[0]);
    disk.store.set_generation(1);
    let stamp = WriteStamp { generation: 0, used_at: SystemTime::now() };
    disk.store.write_page(&derive_key(0), 0..4, &mut build_plaintext(0..4), stamp);
    wait_until(|| service.watch_missing_bytes().borrow().lost_bytes > 0).await;
}

#[tokio::test]
async fn pages_that_a_backup_is_late_to_copy_count_as_missing() {
    let (transports, disks) = (create_loopback_cluster(2).await, [(); 2].map(|()| Disk::create_empty()));
    let _source = disks[0].start_service(&transports[0]);
    // At a quarter of this rate, the pages take a minute.
    let backup = disks[1].start_service_at_rate(&transports[1], 1_000_000);
    (0..500).for_each(|token| disks[0].write_page(&derive_key(token), 0..4, 0));
    backup.set_sources(FORMAT, [((transports[0].get_node_id(), CopyPurpose::Backup), (0..4).collect())].into());
    wait_until(|| backup.watch_missing_bytes().borrow().skipped_bytes > 100 * FILE_BYTES).await;
}

#[tokio::test]
async fn backup_copies_a_new_page_before_its_backlog_of_old_ones() {
    let (transports, disks) = (create_loopback_cluster(2).await, [(); 2].map(|()| Disk::create_empty()));
    let _source = disks[0].start_service(&transports[0]);
    // At a quarter of this rate, the old pages take 20 s.
    let backup = disks[1].start_service_at_rate(&transports[1], 1_000_000);
    (0..150).for_each(|token| disks[0].write_page(&derive_key(token), 0..4, 100 + u64::from(token)));
    backup.set_sources(FORMAT, [((transports[0].get_node_id(), CopyPurpose::Backup), (0..4).collect())].into());
    wait_until(|| disks[1].has_page(0)).await;
    disks[0].write_page(&derive_key(150), 0..4, 0);
    wait_until(|| disks[1].has_page(150)).await;
    assert!(!disks[1].has_page(149), "the oldest page was copied before the new one");
    wait_until(|| (0..150).all(|token| disks[1].has_page(token))).await;
}

#[tokio::test]
async fn pages_count_as_missing_while_their_write_is_late_or_their_source_does_not_answer() {
    let (transports, disks) = (create_loopback_cluster(2).await, [(); 2].map(|()| Disk::create_empty()));
    let backup = disks[1].start_service(&transports[1]);
    let (missing_bytes, write) = (backup.watch_missing_bytes(), backup.track_write(FILE_BYTES));
    drop(transports[0].listen_for_service(layerpool_transport::Service::Pages));
    backup.set_sources(FORMAT, [((transports[0].get_node_id(), CopyPurpose::Backup), (0..4).collect())].into());
    wait_until(|| missing_bytes.borrow().lost_bytes >= FILE_BYTES && missing_bytes.borrow().skipped_bytes > 0).await;
    drop(write);
    let _source = disks[0].start_service(&transports[0]);
    wait_until(|| *missing_bytes.borrow() == MissingBytes::default()).await;
}

#[tokio::test]
async fn backup_copies_a_page_again_after_its_write_has_failed() {
    let (transports, disks) = (create_loopback_cluster(2).await, [(); 2].map(|()| Disk::create_empty()));
    let services = [0, 1].map(|index| disks[index].start_service(&transports[index]));
    (0..2).for_each(|token| disks[0].write_page(&derive_key(token), 0..4, 100 * u64::from(token)));
    // A directory in its place makes the write of the newer page fail, which is copied first.
    let newer_path = disks[0].list_files().into_iter().max_by_key(|path| path.metadata().unwrap().modified().unwrap());
    let blocked_path = disks[1].directory.path().join("0").join(newer_path.unwrap().file_name().unwrap());
    fs::create_dir_all(&blocked_path).unwrap();
    services[1].set_sources(FORMAT, [((transports[0].get_node_id(), CopyPurpose::Backup), (0..4).collect())].into());
    wait_until(|| disks[1].has_page(1)).await;
    fs::remove_dir(blocked_path).unwrap();
    wait_until(|| disks[1].has_page(0) && services[1].get_status().pending_source_count == 0).await;
}

#[tokio::test]
async fn skipped_page_does_not_count_as_copied() {
    let (transports, disks) = (create_loopback_cluster(2).await, [(); 2].map(|()| Disk::create_empty()));
    let services = [0, 1].map(|index| disks[index].start_service(&transports[index]));
    disks[0].write_page(&derive_key(0), 0..4, 0);
    disks[1].store.set_budget(FILE_BYTES);
    services[1].set_sources(FORMAT, [((transports[0].get_node_id(), CopyPurpose::Serving), (0..4).collect())].into());
    let successors = [transports[1].get_node_id()].into();
    wait_until(|| disks[1].has_page(0)).await;
    assert!(services[0].wait_until_copied(&successors).await);
    disks[0].write_page(&derive_key(1), 0..4, 100);
    assert!(!services[0].wait_until_copied(&successors).await && !disks[1].has_page(1));
}

#[tokio::test]
async fn pages_do_not_count_as_copied_if_the_successor_disconnects_during_a_copy() {
    let (transports, disks) = (create_loopback_cluster(2).await, [(); 2].map(|()| Disk::create_empty()));
    let source = disks[0].start_service(&transports[0]);
    // At this rate, the pages take minutes.
    let successor = disks[1].start_service_at_rate(&transports[1], 1_000_000);
    (0..2000).for_each(|token| disks[0].write_page(&derive_key(token), 0..4, 0));
    successor.set_sources(FORMAT, [((transports[0].get_node_id(), CopyPurpose::Serving), (0..4).collect())].into());
    wait_until(|| disks[1].store.get_status().stored_bytes > 0).await;
    successor.set_sources(FORMAT, PageSources::new());
    assert!(!source.wait_until_copied(&[transports[1].get_node_id()].into()).await);
    // A dead or removed node is no longer expected.
    assert!(source.wait_until_copied(&[].into()).await);
}

#[tokio::test]
async fn pages_count_as_copied_if_the_successor_disconnects_after_its_acknowledgement() {
    let (transports, disks) = (create_loopback_cluster(2).await, [(); 2].map(|()| Disk::create_empty()));
    let services = [0, 1].map(|index| disks[index].start_service(&transports[index]));
    disks[0].write_page(&derive_key(0), 0..4, 0);
    services[1].set_sources(FORMAT, [((transports[0].get_node_id(), CopyPurpose::Serving), (0..4).collect())].into());
    let successors = [transports[1].get_node_id()].into();
    assert!(services[0].wait_until_copied(&successors).await && disks[1].has_page(0));
    services[1].set_sources(FORMAT, PageSources::new());
    // The source notices the disconnection within this time.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(services[0].wait_until_copied(&successors).await);
}

#[tokio::test]
async fn pages_do_not_count_as_copied_before_a_successor_has_connected() {
    let (transports, disks) = (create_loopback_cluster(2).await, [(); 2].map(|()| Disk::create_empty()));
    let services = [0, 1].map(|index| disks[index].start_service(&transports[index]));
    disks[0].write_page(&derive_key(0), 0..4, 0);
    let successors = [transports[1].get_node_id()].into();
    assert!(!services[0].wait_until_copied(&successors).await);
    let sources = [((transports[0].get_node_id(), CopyPurpose::Serving), (0..4).collect())].into();
    let connect_late = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        services[1].set_sources(FORMAT, sources);
    };
    let wait_for_page = async { services[0].wait_until_copied(&successors).await && disks[1].has_page(0) };
    assert!(tokio::join!(wait_for_page, connect_late).0);
}

#[tokio::test]
async fn node_with_a_full_disk_finds_and_reads_pages_on_earlier_holders() {
    let (transports, disks) = (create_loopback_cluster(3).await, [(); 3].map(|()| Disk::create_empty()));
    let services = [0, 1, 2].map(|index| disks[index].start_service(&transports[index]));
    let keys = [derive_key(0), derive_key(0).derive_child(&[0; 10]), derive_key(9)];
    for key in &keys[..2] {
        disks.iter().zip([0..4, 0..4, 3..6]).for_each(|(disk, sections)| disk.write_page(key, sections, 10));
    }
    // Each source has damage in another section.
    for (disk, offset) in [(&disks[0], 0), (&disks[1], SECTION_BYTES)] {
        for path in disk.list_files() {
            let mut bytes = fs::read(&path).unwrap();
            bytes[offset] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
    disks[0].write_page(&derive_key(7), 0..4, 10);
    disks[2].store.set_capacity(0);
    let sources = [0, 1].map(|index| ((transports[index].get_node_id(), CopyPurpose::Serving), (0..6).collect()));
    services[2].set_sources(FORMAT, sources.into());

    let batch = PageReader::new(services[2].clone(), 0..6, SECTION_BYTES).read_pages(&keys).await;
    assert_eq!((batch.bytes, batch.is_remote), (build_plaintext(0..6).repeat(2), vec![true; 2]));
    for (token, expected_count) in [(0, 74), (7, 64), (8, 0)] {
        assert_eq!(
            services[2].count_stored_tokens(FORMAT.derive_root_key(SCOPE), &[token; 200], &[]).await,
            expected_count
        );
    }
}

#[test]
fn foreign_files_survive_a_start_and_a_clearing() {
    let disk = Disk::create_empty();
    disk.write_page(&derive_key(0), 0..4, 0);
    let page_path = disk.list_files().remove(0);
    let page_name = page_path.file_name().unwrap().to_str().unwrap();
    let copies = [format!("backup/{page_name}"), format!("00/{page_name}"), format!("0/{page_name}.bak")];
    let names = ["index.html", "blog/post.md", "2026/notes.txt", "2026/01/photo.jpg", "0/notes.txt", "1/notes.txt"];
    let paths = Vec::from_iter(
        names.into_iter().chain(copies.iter().map(String::as_str)).map(|name| disk.directory.path().join(name)),
    );
    for path in &paths {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "foreign").unwrap();
    }
    let disk = Disk::open_directory(disk.directory);
    assert!(paths.iter().all(|path| path.exists()) && disk.has_page(0));
    disk.store.set_generation(1);
    assert!(paths.iter().all(|path| path.exists()) && !page_path.exists());
}

#[tokio::test]
async fn page_that_a_copied_source_has_just_stored_is_found() {
    let (transports, disks) = (create_loopback_cluster(2).await, [(); 2].map(|()| Disk::create_empty()));
    let services = [0, 1].map(|index| disks[index].start_service(&transports[index]));
    services[1].set_sources(FORMAT, [((transports[0].get_node_id(), CopyPurpose::Serving), (0..4).collect())].into());
    for token in 0..5 {
        // The drain ends after the third page.
        services[1].set_draining_nodes(&(token < 3).then(|| transports[0].get_node_id()).into_iter().collect());
        wait_until(|| services[1].get_status().pending_source_count == 0).await;
        disks[0].write_page(&derive_key(token), 0..4, 0);
        let token_count = services[1].count_stored_tokens(FORMAT.derive_root_key(SCOPE), &[token; 64], &[]).await;
        assert_eq!(token_count, 64);
    }
}

#[test]
fn pages_from_before_a_clock_step_make_room_for_new_ones() {
    let disk = Disk::create_empty();
    disk.store.set_budget(3 * FILE_BYTES);
    for token in 0..3 {
        let used_at = SystemTime::now() + Duration::from_secs(3600 + u64::from(token));
        disk.store.write_page(
            &derive_key(token),
            0..4,
            &mut build_plaintext(0..4),
            WriteStamp { generation: 0, used_at },
        );
    }
    assert!(disk.store.has_room(FILE_BYTES, SystemTime::now()));
    (3..5).for_each(|token| disk.write_page(&derive_key(token), 0..4, 0));
    assert_eq!([0, 1, 2, 3, 4].map(|token| disk.has_page(token)), [false, false, true, true, true]);
}

#[test]
fn page_that_a_clearing_cannot_delete_is_deleted_later() {
    let disk = Disk::create_empty();
    disk.write_page(&derive_key(0), 0..4, 0);
    // Unlike a file's permissions, a directory in its place also stops the superuser.
    let path = disk.list_files().remove(0);
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    disk.store.set_generation(1);
    fs::remove_dir(&path).and_then(|()| fs::write(&path, "page")).unwrap();
    disk.store.delete_expired(SystemTime::now());
    assert_eq!((path.exists(), disk.store.get_status().stored_bytes), (false, 0));
}

#[cfg(unix)]
#[test]
fn clearing_hides_all_pages_while_a_write_is_stalled() {
    use std::io::Read;
    let disk = Disk::create_empty();
    disk.write_page(&derive_key(1), 0..4, 0);
    let path = disk.list_files().remove(0);
    disk.store.delete_segments(&[derive_key(1)], 0..4);
    disk.write_page(&derive_key(0), 0..4, 0);
    // A write to a named pipe stalls until its bytes are read.
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let stamp = WriteStamp { generation: 0, used_at: SystemTime::now() };
    std::thread::scope(|scope| {
        scope.spawn(|| disk.store.write_page(&derive_key(1), 0..4, &mut vec![0; 4 << 20], stamp));
        let mut pipe = fs::File::open(&path).unwrap();
        scope.spawn(|| disk.store.set_generation(1));
        let start_time = std::time::Instant::now();
        while disk.has_page(0) && start_time.elapsed() < Duration::from_secs(20) {
            std::thread::sleep(Duration::from_millis(10));
        }
        let has_cleared_page = disk.has_page(0);
        pipe.read_to_end(&mut Vec::new()).unwrap();
        assert!(!has_cleared_page);
    });
    assert_eq!((disk.store.get_status().stored_bytes, disk.list_files()), (0, Vec::new()));
}

/// The sections of `heads` in `layers` of a model with four KV heads.
fn list_sections(layers: Range<u32>, heads: Range<u32>) -> Vec<u32> {
    layers.flat_map(|layer| heads.clone().map(move |head| 4 * layer + head)).collect()
}

fn build_section_plaintext(sections: &[u32]) -> Vec<u8> {
    sections.iter().flat_map(|&section| build_plaintext(section..section + 1)).collect()
}

#[test]
fn a_page_has_one_file_for_each_regular_set_of_sections() {
    for (sections, expected_file_count) in [(list_sections(2..9, 1..3), 1), (vec![0, 3, 6, 8, 9, 20], 3)] {
        let disk = Disk::create_empty();
        let stamp = WriteStamp { generation: 0, used_at: SystemTime::now() };
        disk.store.write_page(&derive_key(0), sections.clone(), &mut build_section_plaintext(&sections), stamp);
        let disk = Disk::open_directory(disk.directory);
        assert_eq!(disk.list_files().len(), expected_file_count);
        let expected_missing = Vec::from_iter((0..40).filter(|section| !sections.contains(section)));
        assert_eq!(disk.list_missing_sections(&derive_key(0), 0..40), expected_missing);
        disk.write_page(&derive_key(0), 0..40, 0);
        assert_eq!(disk.list_files().len(), 1);
    }
}

#[tokio::test]
async fn a_member_reads_and_copies_its_heads_from_members_with_other_shares() {
    let (transports, disks) = (create_loopback_cluster(3).await, [(); 3].map(|()| Disk::create_empty()));
    let services = [0, 1, 2].map(|index| disks[index].start_service(&transports[index]));
    for (disk, sections) in disks.iter().zip([list_sections(0..6, 0..2), list_sections(0..6, 2..4)]) {
        let stamp = WriteStamp { generation: 0, used_at: SystemTime::now() };
        disk.store.write_page(&derive_key(0), sections.clone(), &mut build_section_plaintext(&sections), stamp);
    }
    let sections = list_sections(1..5, 1..4);
    let list_source =
        |index: usize| ((transports[index].get_node_id(), CopyPurpose::Serving), sections.iter().copied().collect());
    services[2].set_sources(FORMAT, [0, 1].map(list_source).into());

    let reader = PageReader::new(services[2].clone(), sections.clone(), SECTION_BYTES);
    assert!(reader.read_pages(&[derive_key(0)]).await.bytes == build_section_plaintext(&sections));
    let expected_missing = Vec::from_iter((0..24).filter(|section| !sections.contains(section)));
    wait_until(|| disks[2].list_missing_sections(&derive_key(0), 0..24) == expected_missing).await;
    assert_eq!(disks[2].list_files().len(), 2);
}

/// Each of 40 slow streams has one segment for each token of its last page.
#[tokio::test]
async fn backup_copies_every_segment_of_many_streams_and_deletes_them_with_the_source() {
    let (disks, transports) = ([(); 2].map(|()| Disk::create_empty()), create_loopback_cluster(2).await);
    let _source = disks[0].start_service(&transports[0]);
    // At a quarter of this rate, the segments take several rounds of copies.
    let backup = disks[1].start_service_at_rate(&transports[1], 80_000_000);
    backup.set_sources(FORMAT, [((transports[0].get_node_id(), CopyPurpose::Backup), (0..4).collect())].into());
    let derive_segments = |stream| (1..64).map(move |length| derive_key(stream).derive_segment(&vec![0; length]));
    let keys = Vec::from_iter((0..40).flat_map(derive_segments));
    keys.iter().for_each(|key| disks[0].write_page(key, 0..4, 0));
    wait_until(|| disks[1].store.get_status().stored_bytes == keys.len() as u64 * FILE_BYTES).await;
    let reader = PageReader::new(backup.clone(), 0..4, SECTION_BYTES);
    for stream_keys in keys.chunks(63) {
        let locations = reader.locate_segments(stream_keys).await;
        assert_eq!(reader.read_segment(&locations, stream_keys[0], usize::MAX).await, Some(build_plaintext(0..4)));
    }
    disks[0].store.delete_segments(&keys, 0..4);
    wait_until(|| disks[1].store.get_status().stored_bytes == 0).await;
}
