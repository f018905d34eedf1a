//! One page of a list, in OpenAI's shape.

use crate::error::ApiError;
use serde::Deserialize;
use serde_json::{Value, json};

#[derive(Deserialize)]
pub struct ListOptions {
    after: Option<String>,
    limit: Option<usize>,
    #[serde(default)]
    order: Order,
    pub purpose: Option<String>,
}

#[derive(Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Order {
    Asc,
    #[default]
    Desc,
}

impl ListOptions {
    /// `items` have their ids, which sort by time. Returns the page, and whether more follow.
    pub fn select_page<T>(
        &self,
        mut items: Vec<(String, T)>,
        default_limit: usize,
        max_limit: usize,
    ) -> Result<(Vec<T>, bool), ApiError> {
        let limit = self.limit.unwrap_or(default_limit);
        if !(1..=max_limit).contains(&limit) {
            return Err(ApiError::from_parameter("limit", format!("expected 1 to {max_limit}, got {limit}")));
        }
        let compare_ids = |first: &String, second: &String| {
            if self.order == Order::Asc { first.cmp(second) } else { second.cmp(first) }
        };
        items.retain(|(id, _)| self.after.as_ref().is_none_or(|after| compare_ids(id, after).is_gt()));
        items.sort_by(|(first, _), (second, _)| compare_ids(first, second));
        let has_more = items.len() > limit;
        Ok((items.into_iter().take(limit).map(|(_, item)| item).collect(), has_more))
    }
}

pub fn build_list(objects: Vec<Value>, has_more: bool) -> Value {
    let [first_id, last_id] = [objects.first(), objects.last()].map(|object| object.map(|object| object["id"].clone()));
    json!({"object": "list", "data": objects, "first_id": first_id, "last_id": last_id, "has_more": has_more})
}
