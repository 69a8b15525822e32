//! Why a round of a table has failed.

/// A failure that a later round repeats the work after.
#[derive(Debug, thiserror::Error)]
pub enum TableError {
    /// The store has failed.
    #[error(transparent)]
    Store(#[from] cbb_archive::ArchiveError),
    /// A scan or the event stream has failed.
    #[error(transparent)]
    Query(#[from] cbb_query::QueryError),
    /// Rows cannot be combined.
    #[error(transparent)]
    Arrow(#[from] arrow_schema::ArrowError),
    /// A file cannot be encoded or decoded.
    #[error(transparent)]
    Parquet(#[from] parquet::errors::ParquetError),
    /// The control state has changed, or cannot be changed.
    #[error("{0}")]
    Control(String),
}
