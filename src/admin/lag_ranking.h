// Who has held a dataset's frontier back over a span, for `status --why` and the console.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "admin/admin.h"

namespace freezeframe {

struct LagRanking {
  struct Row {
    GroupId group{};
    std::string_view kind;  // "sensor", "gateway", "replica" or "group".
    std::string name;
    std::string gateway;  // Of a sensor, too.
    std::string why;      // It follows the name. If there were several reasons, the weightiest.
    double share = 0;     // Of the time that its group was watched.
    Duration time{};
    Duration mean_lag{};  // Meanwhile.
    Duration greatest_lag{};
    double weight = 0;  // The lag that it has added to the group's mean, in seconds.
  };

  std::string dataset;
  Duration span{};
  Duration watched{};              // Of that, for the group that was watched longest.
  LagHistogram lags;               // Of all groups together.
  std::vector<Row> rows;           // The weightiest first.
  std::vector<GroupId> unwatched;  // No replica that answers has sampled them.
};

// As a person gives it. Fails with `usage`.
Result<Duration> parse_lag_span(const std::string& text);

// `statuses` have the `lag` of that span.
LagRanking rank_holders(const Dataset& dataset, const ClusterStatus& statuses, Duration span);

// Asks the replicas of `catalog`. It needs no directory.
Result<LagRanking> rank_holders(Admin& admin, const Catalog& catalog, const std::string& dataset,
                                Duration span);

// The least bucket's bound that this share of the samples is within, or else the greatest lag.
Duration lag_within(const LagHistogram& lags, double share);

nlohmann::ordered_json to_json(const LagRanking& ranking);

}  // namespace freezeframe
