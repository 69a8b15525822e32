//! The questions that the simulated investigator asks.

use std::ops::RangeInclusive;

use cbb_api::query::{Circle, ExportRequest, SelectionRequest};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::fleet::EVENT_TYPES;
use crate::site::{SITE, ZONES, draw_point};
use crate::truth::format_robot_name;

#[derive(Clone, Debug)]
pub struct Question {
    pub route: Route,
    pub window: RangeInclusive<i64>,
    pub request: ExportRequest,
    /// Chooses the first node, and the byte of a bundle to change.
    pub nonce: usize,
}

impl Question {
    pub fn new(route: Route, window: RangeInclusive<i64>) -> Self {
        let request = ExportRequest::new(SelectionRequest::new(SITE, *window.start(), *window.end()));
        Self { route, window, request, nonce: 0 }
    }

    pub fn draw(window: RangeInclusive<i64>, random: &mut StdRng) -> Self {
        use Route::*;
        let route =
            [ExportInParts, ExportInParts, ExportFromNode, QueryInParts, QueryFromNode][random.random_range(0..5)];
        let mut question = Self { nonce: random.random::<u32>() as usize, ..Self::new(route, window) };
        let selection = &mut question.request.selection;
        match random.random_range(0..8) {
            0 | 1 => selection.zones.extend(ZONES.choose(random).map(|zone| zone.to_string())),
            2 => {
                let [x, y] = draw_point(random.random_range(0..ZONES.len()), random);
                selection.near = Some(Circle { x, y, radius: random.random_range(0.5..8.0) });
            }
            3 | 4 => selection.types.extend(EVENT_TYPES.choose(random).map(|name| name.to_string())),
            5 => selection.robots = [0, 2].map(format_robot_name).into(),
            _ => {}
        }
        if matches!(route, ExportInParts | ExportFromNode) && random.random_bool(0.2) {
            question.request.redacted_robots.push(format_robot_name(random.random_range(0..3)));
        }
        question
    }
}

/// How an answer reaches the investigator.
#[derive(Clone, Copy, Debug)]
pub enum Route {
    /// As `cbb export` does.
    ExportInParts,
    /// `POST /v1/export`.
    ExportFromNode,
    /// As `cbb query` does.
    QueryInParts,
    /// `POST /v1/query`.
    QueryFromNode,
}

impl Route {
    pub const ALL: [Self; 4] = [Self::QueryFromNode, Self::QueryInParts, Self::ExportFromNode, Self::ExportInParts];
}
