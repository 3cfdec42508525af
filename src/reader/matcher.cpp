#include "reader/matcher.h"

#include "base/fail.h"
#include "wire/records_encoding.h"

namespace freezeframe::reads {
namespace {

// Each waits a fifth of a second for the directory. A large catalogue may need several.
constexpr unsigned fetches_max = 5;

// What the groups have shown that a catalogue must know.
struct Needs {
  std::size_t sensors = 0;
  std::uint64_t labels_version = 0;

  bool met_by(const Dataset& dataset) const {
    return dataset.sensors.size() >= sensors && dataset.settings_version >= labels_version;
  }
};

Result<Needs> needs_in(const Parts& parts) {
  Needs needs;
  Records last;
  for (const auto& [question, answer] : parts) {
    const auto* picture = std::get_if<PictureAnswer>(&answer.content.body);
    if (picture == nullptr || !decode_records(picture->records.span(), last)) {
      return malformed(answer);
    }
    if (!last.empty()) needs.sensors = std::max(needs.sensors, raw(last.sensor.back()) + 1UL);
    needs.labels_version = std::max(needs.labels_version, answer.content.labels_version);
  }
  return needs;
}

bool lacks_a_name(const Dataset& dataset, const SensorFilter& filter) {
  return std::ranges::any_of(filter.globs, [&](const std::string& glob) {
    return glob.find_first_of("*?[\\") == std::string::npos && dataset.find(glob) == nullptr;
  });
}

}  // namespace

Result<Selection> selection_in(const Dataset& dataset, const SensorFilter& filter) {
  std::vector<SensorId> ids = dataset.select(filter);
  if (!ids.empty()) return Selection(std::move(ids));
  return fail(ErrorCode::not_found, "no sensor of dataset {} matches; `sensors` lists them",
              dataset.name);
}

struct Matcher::Match {
  SensorFilter filter;
  Instant at;
  ReadTerms terms;
  Done done;

  DatasetPtr dataset;
  Result<Selection> selection;  // In `dataset`.
  bool asked_every_group = false;
  Needs needs;
  unsigned fetches = 0;

  void use(DatasetPtr newer) {
    if (std::exchange(dataset, std::move(newer)) != dataset) {
      selection = selection_in(*dataset, filter);
    }
  }
};

void Matcher::match(SensorFilter filter, Instant at, const ReadTerms& terms, Done done) {
  const MatchPtr match(new Match{std::move(filter), at, terms, std::move(done)});
  match->use(latest_());
  if (match->selection && !lacks_a_name(*match->dataset, match->filter)) return ask_groups(match);
  // No group knows of a sensor that has no record yet.
  gatherer_.courier().refresh([this, match] {
    match->use(latest_());
    ask_groups(match);
  });
}

// Until the instant is stable in a group, a sensor that is not registered yet may get a record
// there. So only whole names can do without the other groups.
void Matcher::ask_groups(const MatchPtr& match) {
  PictureQuery query{.at = match->at, .last_only = true};
  match->asked_every_group = !match->dataset->has_names(match->filter);
  if (!match->asked_every_group) query.sensors = match->dataset->select({match->filter.globs});
  gatherer_.gather(std::move(query), match->terms, [this, match](const Result<Parts>& parts) {
    const Result<Needs> needs = parts ? needs_in(*parts) : fail(parts.error());
    if (!needs) return match->done(fail(needs.error()));
    match->needs = *needs;
    if (needs->met_by(*match->dataset)) return match->done(std::move(match->selection));
    catch_up(match);
  });
}

void Matcher::catch_up(const MatchPtr& match) {
  if (++match->fetches > fetches_max) {
    return match->done(fail(ErrorCode::unavailable,
                            "sensors have been added or renamed since this catalogue was fetched, "
                            "and the directory has not given a newer one; see `status`"));
  }
  gatherer_.courier().refresh([this, match] {
    match->use(latest_());
    if (!match->needs.met_by(*match->dataset)) return catch_up(match);
    if (match->asked_every_group) return match->done(std::move(match->selection));
    ask_groups(match);  // The names may now be those of other sensors.
  });
}

}  // namespace freezeframe::reads
