//! The client side of the HTTP API: `client.toml`, a client that fails over
//! between nodes, and one module of request and response types per route group.

mod client;
mod config;
mod error;
mod response;
mod secret;

pub mod access;
pub mod query;
pub mod window;

pub use client::{Client, Request};
pub use config::{ClientConfig, ConfigError};
pub use error::{ApiError, ErrorBody, ErrorCode};
pub use reqwest::Method;
pub use response::Response;
pub use secret::Secret;
