// What a caller's arguments mean for a read.
#pragma once

#include "freezeframe/reader.h"
#include "reader/choice.h"
#include "reader/question.h"

namespace freezeframe::reads {

constexpr Duration for_ever = 24h * 365 * 100;

// C2. A client's clock is a witness for the nodes' own, so the readers of a node's process show
// none.
void show_no_clock();

ReadTerms terms_of(Duration wait, std::optional<unsigned> replica,
                   std::vector<std::string> classes);
ReadTerms terms_of(const ReadOptions& options);

bool is_filtered(const ReadOptions& options);
Wanted wanted_by(const ReadOptions& options);
void add_expressions(std::span<const std::string> texts, Wanted& wanted);  // Or definitions.
bool needs_catalog(const ReadOptions& options);
ReadOptions of_final_view(ReadOptions options);

// For a further read of some of an answer's sensors, which need not have all of its channels.
ReadOptions narrowed_to(std::vector<SensorId> sensors, ReadOptions options);

// For the further reads, at other instants, that an answer for `at` needs.
ReadOptions with_classes_of(Instant at, ReadOptions options);

// Only what `terms_of` takes.
ReadOptions pace_of(const ReadOptions& options);

Result<> check_instant(Instant at);
Result<> check_span(Instant from, Instant to);

// What a read of records covers.
struct Covered {
  Selection sensors;
  ChannelPlan channels;
  Revision revision;

  static Covered by(const Choice& choice, bool picks_channels, Revision revision = {}) {
    return {choice.sensors, picks_channels ? choice.plan : ChannelPlan(), revision};
  }

  PictureQuery picture(Instant at) && {
    return {.at = at,
            .sensors = std::move(sensors),
            .revision = revision,
            .channels = std::move(channels)};
  }
  RangeQuery range(Instant from, Instant to) && {
    return {.from = from,
            .to = to,
            .sensors = std::move(sensors),
            .revision = revision,
            .channels = std::move(channels)};
  }
};

}  // namespace freezeframe::reads
