//! Typed key-value pairs under their GGUF names. Other formats are translated to these.

use crate::Result;
use crate::error::invalid;
use layerpool_tokenizer::TextList;
use std::collections::BTreeMap;

/// The largest count or dimension. It keeps the product of two far from overflow.
const MAX_SIZE: i64 = 1 << 24;

#[derive(Clone, Debug, PartialEq)]
pub enum Property {
    Integer(i64),
    Float(f64),
    Boolean(bool),
    Text(String),
    Integers(Vec<i64>),
    Floats(Vec<f64>),
    Texts(TextList),
}

/// A type as which a property can be read and written.
pub trait PropertyType: Sized {
    const DESCRIPTION: &str;
    fn from_property(property: &Property) -> Option<Self>;
    fn into_property(self) -> Property;
}

macro_rules! implement_property_type {
    ($type:ty, $variant:ident, $description:literal) => {
        impl PropertyType for $type {
            const DESCRIPTION: &str = $description;

            fn from_property(property: &Property) -> Option<Self> {
                if let Property::$variant(value) = property { Some(value.clone()) } else { None }
            }

            fn into_property(self) -> Property {
                Property::$variant(self)
            }
        }
    };
}

implement_property_type!(bool, Boolean, "a boolean");
implement_property_type!(String, Text, "a string");
implement_property_type!(Vec<i64>, Integers, "an array of integers");
implement_property_type!(Vec<f64>, Floats, "an array of floats");

impl PropertyType for usize {
    const DESCRIPTION: &str = "an integer from 0 to 16777216";

    fn from_property(property: &Property) -> Option<Self> {
        if let Property::Integer(value @ 0..=MAX_SIZE) = property { Some(*value as usize) } else { None }
    }

    fn into_property(self) -> Property {
        Property::Integer(self as i64)
    }
}

impl PropertyType for f64 {
    const DESCRIPTION: &str = "a finite number that is not negative";

    fn from_property(property: &Property) -> Option<Self> {
        let value = match *property {
            Property::Float(value) => value,
            Property::Integer(value) => value as f64,
            _ => return None,
        };
        (0.0..=f64::from(f32::MAX)).contains(&value).then_some(value)
    }

    fn into_property(self) -> Property {
        Property::Float(self)
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Properties(pub BTreeMap<String, Property>);

impl Properties {
    pub fn set_value(&mut self, key: &str, value: impl PropertyType) {
        self.0.insert(key.to_owned(), value.into_property());
    }

    /// Keeps the value that `key` already has.
    pub fn set_default(&mut self, key: &str, value: impl PropertyType) {
        self.0.entry(key.to_owned()).or_insert(value.into_property());
    }

    pub fn get_optional<T: PropertyType>(&self, key: &str) -> Result<Option<T>> {
        let convert = |property| {
            T::from_property(property)
                .ok_or_else(|| invalid!("{key} is {:.60}; expected {}", format!("{property:?}"), T::DESCRIPTION))
        };
        self.0.get(key).map(convert).transpose()
    }

    pub fn get_required<T: PropertyType>(&self, key: &str) -> Result<T> {
        self.get_optional(key)?.ok_or_else(|| invalid!("{key} is missing"))
    }

    /// A required count or dimension that is not zero.
    pub fn get_size(&self, key: &str) -> Result<usize> {
        Some(self.get_required(key)?).filter(|&size| size > 0).ok_or_else(|| invalid!("{key} is 0"))
    }

    /// An optional factor. GGUF writers use zero for "not set".
    pub fn get_factor(&self, key: &str) -> Result<Option<f64>> {
        Ok(self.get_optional(key)?.filter(|&factor| factor != 0.0))
    }

    pub fn get_texts(&self, key: &str) -> Result<&TextList> {
        match self.0.get(key) {
            Some(Property::Texts(texts)) => Ok(texts),
            _ => Err(invalid!("{key} is missing or is not an array of strings")),
        }
    }

    /// The properties whose keys start with `scope` and a period, without that prefix.
    pub fn select_scope(&self, scope: &str) -> Self {
        let prefix = format!("{scope}.");
        let strip = |(key, value): (&String, &Property)| Some((key.strip_prefix(&prefix)?.to_owned(), value.clone()));
        Self(self.0.iter().filter_map(strip).collect())
    }
}
