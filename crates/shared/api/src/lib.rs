//! The client side of the HTTP API: `client.toml`, a client that fails over
//! between nodes, and one module of request and response types per route group.

pub mod capture;
mod client;
mod config;
pub mod degradation;
mod endpoint;
pub mod erasure;
mod error;
mod response;
mod secret;

pub mod access;
pub mod audit;
pub mod backup;
pub mod cases;
pub mod external;
pub mod findings;
pub mod gaps;
pub mod history;
mod jobs;
pub mod log;
pub mod nodes;
pub mod operations;
pub mod parts;
pub mod progress;
pub mod query;
pub mod robots;
pub mod salvage;
pub mod scan;
pub mod sites;
pub mod status;
pub mod stream;
pub mod tables;
pub mod warnings;
pub mod window;
pub mod workbench;

pub use client::{Client, Request};
pub use config::{ClientConfig, ConfigError, find_line_number};
pub use endpoint::Transport;
pub use error::{ApiError, ErrorBody, ErrorCode};
pub use reqwest::Method;
pub use reqwest::header::HeaderMap;
pub use response::Response;
pub use secret::{Secret, read_secret_file, write_secret_file};
