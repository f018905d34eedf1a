//! Typed access to the fields of a JSON object, with errors that name the field.

use crate::error::ApiError;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};
use std::fmt::Display;
use std::ops::RangeInclusive;

/// The fields that have not been taken yet. A null field counts as absent.
pub struct Fields {
    /// Such as `messages[2]`; empty for the request itself.
    path: String,
    values: Map<String, Value>,
}

impl Fields {
    pub fn new(path: String, value: Value) -> Result<Self, ApiError> {
        match value {
            Value::Object(values) => Ok(Self { path, values }),
            _ => Err(ApiError::from_parameter(if path.is_empty() { "body" } else { &path }, "expected a JSON object")),
        }
    }

    pub fn build_path(&self, name: &str) -> String {
        if self.path.is_empty() { name.to_owned() } else { format!("{}.{name}", self.path) }
    }

    pub fn build_error(&self, name: &str, reason: impl Display) -> ApiError {
        ApiError::from_parameter(&self.build_path(name), reason)
    }

    pub fn build_unsupported_error(&self, name: &str, reason: impl Display) -> ApiError {
        ApiError { code: "unsupported_parameter", ..self.build_error(name, reason) }
    }

    /// Null if the field is absent or has been taken.
    pub fn get_value(&self, name: &str) -> &Value {
        self.values.get(name).unwrap_or(&Value::Null)
    }

    pub fn insert_value(&mut self, name: &str, value: Value) {
        self.values.insert(name.to_owned(), value);
    }

    pub fn take_optional<T: DeserializeOwned>(&mut self, name: &str) -> Result<Option<T>, ApiError> {
        let value = self.values.remove(name).unwrap_or_default();
        serde_json::from_value(value).map_err(|error| self.build_error(name, error))
    }

    pub fn take_required<T: DeserializeOwned>(&mut self, name: &str) -> Result<T, ApiError> {
        self.take_optional(name)?.ok_or_else(|| self.build_error(name, "this field is required"))
    }

    pub fn take_object(&mut self, name: &str) -> Result<Option<Self>, ApiError> {
        self.take_optional(name)?.map(|value| Self::new(self.build_path(name), value)).transpose()
    }

    pub fn take_required_object(&mut self, name: &str) -> Result<Self, ApiError> {
        Self::new(self.build_path(name), self.take_required(name)?)
    }

    pub fn take_object_or_empty(&mut self, name: &str) -> Result<Self, ApiError> {
        Ok(self.take_object(name)?.unwrap_or_else(|| Self { path: self.build_path(name), values: Map::new() }))
    }

    /// Takes a required string that must be one of `choices`.
    pub fn take_choice(&mut self, name: &str, choices: &[&'static str]) -> Result<&'static str, ApiError> {
        let text: String = self.take_required(name)?;
        let choice = choices.iter().copied().find(|&choice| choice == text);
        choice.ok_or_else(|| self.build_error(name, format!("expected one of {}, got {text:?}", choices.join(", "))))
    }

    /// Converts each object of the array `name`. An absent array counts as empty.
    pub fn take_objects<T>(
        &mut self,
        name: &str,
        convert: impl FnMut(Self) -> Result<T, ApiError>,
    ) -> Result<Vec<T>, ApiError> {
        let values = self.take_optional(name)?.unwrap_or_default();
        self.convert_objects(name, values, convert)
    }

    pub fn take_in_range<T>(&mut self, name: &str, range: RangeInclusive<T>) -> Result<Option<T>, ApiError>
    where
        T: DeserializeOwned + PartialOrd + Display,
    {
        match self.take_optional::<T>(name)? {
            Some(value) if !range.contains(&value) => {
                Err(self.build_error(name, format!("expected {} to {}, got {value}", range.start(), range.end())))
            }
            value => Ok(value),
        }
    }

    /// Converts each object of `values`, the array that was taken from the field `name`.
    pub fn convert_objects<T>(
        &self,
        name: &str,
        values: Vec<Value>,
        mut convert: impl FnMut(Self) -> Result<T, ApiError>,
    ) -> Result<Vec<T>, ApiError> {
        let path = self.build_path(name);
        let objects = values.into_iter().enumerate().map(|(index, value)| Self::new(format!("{path}[{index}]"), value));
        objects.map(|fields| convert(fields?)).collect()
    }

    /// Takes a field that is not implemented, and accepts only the value with which it has no effect.
    pub fn require_neutral(&mut self, name: &str, neutral_value: &Value) -> Result<(), ApiError> {
        let is_neutral =
            |value: &Value| value == neutral_value || (value.is_number() && value.as_f64() == neutral_value.as_f64());
        match self.take_optional::<Value>(name)? {
            Some(value) if !is_neutral(&value) => {
                Err(self.build_unsupported_error(name, format!("only {neutral_value} is supported, got {value}")))
            }
            _ => Ok(()),
        }
    }

    /// Refuses any field that is left, other than `ignored_names`, since it might be meant to change the output.
    pub fn refuse_remaining(&self, ignored_names: &[&str]) -> Result<(), ApiError> {
        match self.values.iter().find(|(name, value)| !value.is_null() && !ignored_names.contains(&name.as_str())) {
            Some((name, _)) => Err(self.build_unsupported_error(name, "this parameter is not supported")),
            None => Ok(()),
        }
    }
}
