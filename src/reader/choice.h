// The sensors and channels that a read covers, by the catalogue as it was at the read's instant.
#pragma once

#include <deque>
#include <mutex>

#include "base/fail.h"
#include "directory/scope.h"
#include "freezeframe/reader.h"
#include "reader/unrecorded.h"
#include "wire/query.h"

namespace freezeframe::reads {

using DatasetPtr = std::shared_ptr<const Dataset>;

// Whether the other sensors of each device count as selected or named too. One that is not
// registered yet may be in any group, so `all` waits for every group.
enum class Kin : std::uint8_t { none, registered, all };

// What a caller asked for, in the terms of ReadOptions.
struct Wanted {
  Selection ids;
  SensorFilter filter;  // Unless there are `ids`.
  std::vector<std::string> channels;
  bool current_names = false;
  // Globs of the filter that count as patterns although each is a sensor's name.
  std::vector<std::string> also_patterns;
  bool counts = false;
  // Only the sensors that are in one of these. After a change with no instant, those that ever
  // were.
  std::vector<std::string> classes;
  std::vector<ChannelAlias> aliases;
  std::optional<Instant> names_at;
  std::vector<std::string> referred;  // The sensors that its expressions name.
  // It has aliases or expressions, which a sensor's channels may not suit. The Matcher then finds
  // those that are `unrecorded`.
  bool binds_channels = false;
  Unrecorded unrecorded;
  Kin kin = Kin::none;
  std::optional<Instant> classes_at;
  bool allows_unmatched = false;
  bool operator==(const Wanted&) const = default;
};

// All the sensors that such a read may need the catalogue to hold.
directory::Wish wish_for(const Wanted& wanted);

// The instant whose names a read of `at` goes by, given its Wanted or ReadOptions.
Instant names_of(Instant at, const auto& asked) {
  return asked.names_at.value_or(asked.current_names ? Instant::max() : at);
}

struct Choice {
  DatasetPtr dataset;              // Its sensors have all their channels.
  DatasetPtr narrowed;             // Here they have only those that are wanted.
  std::vector<SensorId> sensors;   // Sorted. Each has a channel that is wanted, if any are named.
  ChannelPlan plan;                // Those channels, and which of them are angles.
  DatasetPtr shown;                // As `narrowed`, but with the channels as the caller gets them.
  Unrecorded unrecorded;           // As in a Wanted.
  std::optional<Error> unmatched;  // What would have failed it, if that was allowed.
};
using ChoicePtr = std::shared_ptr<const Choice>;

// Whether it failed because the records have expired, or a restore has left them out.
template <class T>
bool is_gone(const Result<T>& result) {
  return !result &&
         (result.error().code == ErrorCode::expired || result.error().code == ErrorCode::lost);
}

tl::unexpected<Error> not_as_stored(SensorId sensor);

// Whether the channel is among those that the globs name. With no glob, all are.
bool is_wanted(const Channel& channel, std::span<const std::string> globs);

// Refuses a filter that would take too long. Whole names take no time, whatever they contain.
Result<> check_filter(const Dataset& dataset, const SensorFilter& filter);

// Adds a run for this sensor, unless the last one asks for the same.
void extend(ChannelPlan& plan, ChannelRun run);

// Keeps its latest results, since a watch asks for the same hundreds of times a second. Any thread
// may call it, and none waits for another's matching.
class Chooser {
 public:
  using Narrowed = std::map<std::shared_ptr<const Schema>, std::shared_ptr<const Schema>>;

  // With the names of that instant, and with only the wanted channels. It is
  // the same object for as long as none of that changes.
  DatasetPtr view(const DatasetPtr& latest, Instant at,
                  const std::vector<std::string>& channels = {});

  // With the units that the tags of that instant give to channels (wire/angle_setting.h).
  DatasetPtr with_angles(const DatasetPtr& latest, Instant at);

  // A sensor for which they are in doubt keeps its own names, and `choose` refuses to select it.
  DatasetPtr with_aliases(const DatasetPtr& latest, const std::vector<ChannelAlias>& aliases);

  // That view, with its scaled channels in their units.
  DatasetPtr in_units(const DatasetPtr& view);

  // Fails with `not_found` if a part matches nothing and that is not allowed, and with
  // `unavailable` if the catalogue does not hold all that might.
  Result<ChoicePtr> choose(const DatasetPtr& stored, Instant at, const Wanted& wanted);

  // Set it before any choice, if the catalogue holds only some sensors. It is told what each needs.
  std::function<void(const directory::Wish&)> on_wish;

 private:
  struct View {
    DatasetPtr latest;
    Instant from;  // It is right for the instants in (from, to].
    Instant to;
    std::vector<std::string> channels;
    DatasetPtr dataset;
    Narrowed narrowed;
    std::vector<ChannelAlias> aliases;
  };
  struct Chosen {
    Wanted wanted;
    ChoicePtr choice;
  };

  std::mutex mutex_;
  std::deque<View> views_;
  std::deque<View> in_units_;  // The `latest` of each is the view that it was made from.
  std::deque<View> aliased_;
  std::deque<View> angled_;  // As `in_units_`.
  // By the stored schema and its sensor's settings, so that printers still know each.
  std::map<std::pair<std::shared_ptr<const Schema>, std::vector<Tag>>,
           std::shared_ptr<const Schema>>
      angled_schemas_;
  std::deque<Chosen> chosen_;
};

}  // namespace freezeframe::reads
