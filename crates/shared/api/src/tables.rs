//! Tables: the events of chosen types as Parquet files in the archive's store.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `GET` a [`TableList`], or `POST` a [`CreateTable`] for its [`TableInfo`].
pub const TABLES_PATH: &str = "/v1/tables";
/// `POST` a [`DeleteTable`] for the [`TableList`] that remains.
pub const DELETE_TABLE_PATH: &str = "/v1/tables/delete";

/// Defines a table.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTable {
    /// The name of its directory: letters, digits, `-` and `_`.
    pub name: String,
    /// The event types.
    pub types: Vec<String>,
    /// `PATH` or `PATH:TYPE` of each field of the payload that is a column.
    #[serde(default)]
    pub select: Vec<String>,
    /// The retained types whose values in force are columns.
    #[serde(default)]
    pub with_retained: Vec<String>,
}

/// Deletes a table and its files.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeleteTable {
    /// The table's name.
    pub name: String,
}

/// The progress of a table in one site.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TableSite {
    /// The site's name.
    pub site: String,
    /// The rows of all its files.
    pub row_count: u64,
    /// Whether the time before the table's creation has been scanned.
    pub history_filled: bool,
    /// The end of the scanned time; null before the first round.
    pub scanned_until: Option<String>,
    /// Why the last round has failed.
    pub error: Option<String>,
}

/// A table and its progress.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TableInfo {
    /// Its name.
    pub name: String,
    /// The event types.
    pub types: Vec<String>,
    /// `PATH:TYPE` of each selected field.
    pub select: Vec<String>,
    /// The retained types.
    pub with_retained: Vec<String>,
    /// Its directory, below the archive's directory or prefix.
    pub path: String,
    /// Each site that the caller may read.
    pub sites: Vec<TableSite>,
}

/// All tables.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TableList {
    /// By name.
    pub tables: Vec<TableInfo>,
}
