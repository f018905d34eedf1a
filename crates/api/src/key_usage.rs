//! The requests and tokens of each key.

use layerpool_types::KeyId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tokio::sync::Notify;

pub type UsageByKey = BTreeMap<KeyId, KeyUsage>;

/// Of the requests whose answer has started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyUsage {
    pub request_count: u64,
    pub prompt_tokens: u64,
    pub output_tokens: u64,
}

#[derive(Default)]
pub struct KeyUsageTable {
    totals: Mutex<UsageByKey>,
    changes: Notify,
}

impl KeyUsageTable {
    pub fn add_usage(&self, usages: impl IntoIterator<Item = (KeyId, KeyUsage)>) {
        for (id, usage) in usages {
            let mut totals = self.totals.lock();
            let total = totals.entry(id).or_default();
            total.request_count = total.request_count.saturating_add(usage.request_count);
            total.prompt_tokens = total.prompt_tokens.saturating_add(usage.prompt_tokens);
            total.output_tokens = total.output_tokens.saturating_add(usage.output_tokens);
            self.changes.notify_one();
        }
    }

    pub fn get_totals(&self) -> UsageByKey {
        self.totals.lock().clone()
    }

    /// Returns at once if the totals have changed since the previous call.
    pub async fn wait_for_change(&self) {
        self.changes.notified().await;
    }
}
