//! Integers that JSON holds as decimal strings.

use std::fmt;
use std::marker::PhantomData;
use std::str::FromStr;

use serde::de::{Error, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

macro_rules! define_decimal {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, ToSchema)]
        #[schema(value_type = String, pattern = "^-?[0-9]+$", example = "42")]
        pub struct $name(pub $integer);

        impl From<$integer> for $name {
            fn from(value: $integer) -> Self {
                Self(value)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(&self.0)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_str(DecimalVisitor(PhantomData)).map(Self)
            }
        }
    };
}

define_decimal! {
    /// A number of units: an unsigned 64-bit integer as a decimal string.
    Amount(u64)
}

define_decimal! {
    /// A sum of amounts: an unsigned 128-bit integer as a decimal string.
    Total(u128)
}

define_decimal! {
    /// A difference of totals: a signed 128-bit integer as a decimal string.
    Drift(i128)
}

define_decimal! {
    /// The key of an account: an unsigned 64-bit integer as a decimal string.
    AccountKey(u64)
}

define_decimal! {
    /// The ID of an offer among those of its account: an unsigned 64-bit integer as a decimal string.
    OfferKey(u64)
}

struct DecimalVisitor<T>(PhantomData<T>);

impl<T: FromStr> Visitor<'_> for DecimalVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let type_name = std::any::type_name::<T>();
        write!(
            formatter,
            "a decimal string in the range of {type_name}, such as \"42\""
        )
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<T, E> {
        text.parse()
            .map_err(|_| E::invalid_value(Unexpected::Str(text), &self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trips_the_largest_total() {
        let json = serde_json::to_string(&Total(u128::MAX)).unwrap();
        assert_eq!(json, "\"340282366920938463463374607431768211455\"");
        assert_eq!(
            serde_json::from_str::<Total>(&json).unwrap(),
            Total(u128::MAX)
        );
    }

    #[test]
    fn refuses_inexact_amounts() {
        for json in [
            "5",
            r#""-1""#,
            r#""1.5""#,
            r#""""#,
            r#""18446744073709551616""#,
        ] {
            let error = serde_json::from_str::<Amount>(json).unwrap_err();
            assert!(
                error.to_string().contains("decimal string"),
                "{json}: {error}"
            );
        }
    }
}
