//! Follows the machine's network interfaces: links that come up late, cables, new addresses after sleep.

use crate::driver::Driver;
use layerpool_transport::{Interface, list_interfaces};
use std::{sync::Arc, time::Duration};
use tokio::sync::watch;

const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Makes `interfaces`, fastest first, the ones that this node uses and advertises.
pub(crate) fn publish_interfaces(driver: &Driver, interfaces: Vec<Interface>) {
    driver.transport.set_interfaces(interfaces);
    let addresses = driver.transport.list_local_addresses();
    driver.update_local_member(|member| member.addresses = addresses.into());
}

/// A new interface comes last until it is measured.
pub(crate) async fn follow_interfaces(driver: Arc<Driver>, sender: watch::Sender<Vec<Interface>>) {
    loop {
        driver.transport.get_clock().sleep_until_tick(POLL_INTERVAL).await;
        match list_interfaces(driver.transport.get_local_address().ip()) {
            Ok(mut interfaces) if interfaces != *sender.borrow() => {
                sender.send_replace(interfaces.clone());
                let ranked = driver.transport.list_interfaces();
                interfaces
                    .sort_by_key(|interface| ranked.iter().position(|other| other == interface).unwrap_or(usize::MAX));
                publish_interfaces(&driver, interfaces);
                tracing::info!(addresses = ?driver.transport.list_local_addresses(), "network addresses changed");
            }
            Ok(_) => {}
            Err(error) => tracing::debug!(%error, "cannot list the network interfaces"),
        }
    }
}
