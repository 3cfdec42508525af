#include "reader/matcher.h"

#include "base/fail.h"
#include "base/glob.h"
#include "wire/picture_part.h"

namespace freezeframe::reads {
namespace {

// What the groups have shown that a catalogue must know.
struct Needs {
  std::size_t sensors = 0;
  std::uint64_t labels_version = 0;
};

Result<Needs> needs_in(const Parts& parts) {
  Needs needs;
  Records last;
  for (const auto& [question, answer] : parts) {
    const auto* picture = std::get_if<PictureAnswer>(&answer.content.body);
    if (picture == nullptr || !decode_part(*picture, last)) {
      return malformed(answer);
    }
    if (!last.empty()) needs.sensors = std::max(needs.sensors, raw(last.sensor.back()) + 1UL);
    for (const SensorId late : answer.content.late_sensors) {
      needs.sensors = std::max(needs.sensors, raw(late) + 1UL);
    }
    needs.labels_version = std::max(needs.labels_version, answer.content.labels_version);
  }
  return needs;
}

bool lacks_a_name(const Dataset& dataset, const SensorFilter& filter) {
  return std::ranges::any_of(filter.globs, [&](const std::string& glob) {
    return !is_pattern(glob) && dataset.find(glob) == nullptr;
  });
}

}  // namespace

struct Matcher::Match {
  Wanted wanted;
  Instant at;
  Revision revision;
  ReadTerms terms;
  Done done;

  DatasetPtr dataset;
  Selection asked;  // The sensors whose groups were asked.
  Needs needs;
  unsigned fetches = 0;

  bool is_new_enough() const {
    return dataset->sensors.size() >= needs.sensors &&
           dataset->knows_labels(wanted.current_names ? 0 : needs.labels_version,
                                 asked ? *asked : std::span<const SensorId>()) &&
           dataset->settings_version >= needs.labels_version;
  }
};

void Matcher::match(Wanted wanted, Instant at, const ReadTerms& terms, Done done,
                    Revision revision) {
  const MatchPtr match(
      new Match{std::move(wanted), at, revision, terms, std::move(done), latest_()});
  const Result<ChoicePtr> choice = chooser_.choose(match->dataset, at, match->wanted);
  if (choice && !lacks_a_name(*(*choice)->dataset, match->wanted.filter)) return ask_groups(match);
  // No group knows of a sensor that has no record yet.
  gatherer_.dispatcher().refresh([this, match] {
    match->dataset = latest_();
    ask_groups(match);
  });
}

// Until the instant is stable in a group, a sensor that is not registered yet may get a record
// there. So only ids and whole names can do without the other groups.
void Matcher::ask_groups(const MatchPtr& match) {
  const Wanted& wanted = match->wanted;
  const DatasetPtr view = chooser_.view(match->dataset, match->at, wanted.current_names);
  match->asked = wanted.ids;
  if (!wanted.ids && view->has_names(wanted.filter)) {
    match->asked = view->select({wanted.filter.globs});
  }
  const PictureQuery query{
      .at = match->at, .sensors = match->asked, .last_only = true, .revision = match->revision};
  gatherer_.gather(query, match->terms, [this, match](const Result<Parts>& parts) {
    const Result<Needs> needs = parts ? needs_in(*parts) : fail(parts.error());
    if (!needs) return match->done(fail(needs.error()));
    match->needs = *needs;
    match->is_new_enough() ? finish(*match) : catch_up(match);
  });
}

void Matcher::catch_up(const MatchPtr& match) {
  if (++match->fetches > fetches_max) return match->done(catalog_too_old());
  gatherer_.dispatcher().refresh([this, match] {
    match->dataset = latest_();
    if (!match->is_new_enough()) return catch_up(match);
    if (!match->asked) return finish(*match);
    ask_groups(match);  // The names may now be those of other sensors.
  });
}

void Matcher::finish(Match& match) {
  match.done(chooser_.choose(match.dataset, match.at, match.wanted));
}

tl::unexpected<Error> catalog_too_old() {
  return fail(ErrorCode::unavailable,
              "sensors have been added or renamed since this catalogue was fetched, and the "
              "directory has not given a newer one; see `status`");
}

}  // namespace freezeframe::reads
