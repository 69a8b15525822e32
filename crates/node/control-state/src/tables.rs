//! The definitions of tables. Their progress is in the archive's store, beside their files.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::names::validate_length;
use crate::{CommandError, validate_name};

/// The most tables of a cluster.
const MAX_TABLE_COUNT: usize = 32;
const MAX_TABLE_NAME_BYTES: usize = 100;
const MAX_DEFINITION_BYTES: usize = 16 << 10;

/// A field of the payload that a table has as a column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableField {
    /// The path in the payload, which names the column.
    pub path: String,
    /// As after the colon of `--select PATH:TYPE`.
    pub type_name: String,
    /// Whether a value that does not fit changes the type.
    pub is_inferred: bool,
}

/// The events that are kept as Parquet files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// The name of its directory.
    pub name: String,
    /// Random, and new with each change of a field's type. Files with another id are built again.
    pub id: u64,
    /// The event types.
    pub types: Vec<String>,
    /// The selected fields.
    pub fields: Vec<TableField>,
    /// The retained types whose values in force are columns.
    pub retained_types: Vec<String>,
}

impl Table {
    fn validate(&self) -> Result<(), CommandError> {
        validate_length("table name", self.name.len(), MAX_TABLE_NAME_BYTES)?;
        if self.name.is_empty() || !self.name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
        {
            return Err(CommandError::invalid(
                "table name",
                format!("{:?} must have only letters, digits, - and _", self.name),
            ));
        }
        self.types.iter().chain(&self.retained_types).try_for_each(|name| validate_name("event type", name))?;
        let texts = self.types.iter().chain(&self.retained_types).chain(self.fields.iter().map(|field| &field.path));
        validate_length("table", texts.map(|text| text.len() + 1).sum(), MAX_DEFINITION_BYTES)?;
        if self.types.is_empty() { Err(CommandError::invalid("table", "it names no event type")) } else { Ok(()) }
    }

    /// Returns whether `other` results from the same request.
    pub(crate) fn has_same_definition(&self, other: &Self) -> bool {
        let list_fields = |table: &Self| {
            Vec::from_iter(
                table
                    .fields
                    .iter()
                    .map(|field| (field.path.clone(), (!field.is_inferred).then(|| field.type_name.clone()))),
            )
        };
        (&self.types, &self.retained_types, list_fields(self))
            == (&other.types, &other.retained_types, list_fields(other))
    }
}

/// A change of the tables.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum TableCommand {
    /// Adds a table. Repeating its name and definition changes nothing.
    Create(Box<Table>),
    /// Removes a table, whose files are then deleted.
    Delete { name: String },
    /// Records that the deleted table with `id` has no files.
    FinishDeletion { name: String, id: u64 },
    /// Changes the type of the field at `index` of the table with `id`, if there is one, and replaces that id.
    SetFieldType { id: u64, new_id: u64, index: usize, type_name: String },
    /// Increases [`Tables::expiry_generation`].
    RequestExpiry,
}

/// All tables.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tables {
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    by_name: OrdMap<String, Arc<Table>>,
    /// The id of each deleted table that can still have files, by its name.
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    pub deleted: OrdMap<String, u64>,
    /// A writer states this number once its files have no event that had expired when the number was reached.
    pub expiry_generation: u64,
}

impl Tables {
    /// Returns the table `name`.
    pub fn get(&self, name: &str) -> Option<&Arc<Table>> {
        self.by_name.get(name)
    }

    /// Iterates over the tables by name.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Arc<Table>> {
        self.by_name.values()
    }

    pub(crate) fn apply(&mut self, command: TableCommand) -> Result<(), CommandError> {
        match command {
            TableCommand::Create(table) => {
                table.validate()?;
                // A file system can ignore the case of a directory's name.
                match self.iter().find(|known| known.name.eq_ignore_ascii_case(&table.name)) {
                    Some(known) if known.name == table.name && known.has_same_definition(&table) => return Ok(()),
                    Some(known) => {
                        return Err(CommandError::Conflict(format!(
                            "table {:?} exists with another definition",
                            known.name
                        )));
                    }
                    None if self.by_name.len() >= MAX_TABLE_COUNT => {
                        return Err(CommandError::invalid(
                            "table",
                            format!("the cluster has {MAX_TABLE_COUNT} tables, which is the limit"),
                        ));
                    }
                    None => {}
                }
                self.deleted.remove(&table.name);
                self.by_name.insert(table.name.clone(), table.into());
            }
            TableCommand::Delete { name } => match self.by_name.remove(&name) {
                Some(table) => _ = self.deleted.insert(name, table.id),
                None if self.deleted.contains_key(&name) => {}
                None => return Err(CommandError::not_found("table", &name)),
            },
            TableCommand::FinishDeletion { name, id } => {
                if self.deleted.get(&name) == Some(&id) {
                    self.deleted.remove(&name);
                }
            }
            TableCommand::SetFieldType { id, new_id, index, type_name } => {
                let table = self
                    .iter()
                    .find(|table| table.id == id && index < table.fields.len())
                    .map(|table| Table::clone(table));
                if let Some(mut table) = table {
                    (table.id, table.fields[index].type_name) = (new_id, type_name);
                    self.by_name.insert(table.name.clone(), table.into());
                }
            }
            TableCommand::RequestExpiry => self.expiry_generation += 1,
        }
        Ok(())
    }
}
