#include "reader/matcher.h"

#include <set>

#include "base/fail.h"
#include "base/glob.h"
#include "directory/origins.h"
#include "reader/asked_ahead.h"

namespace freezeframe::reads {
namespace {

// What the groups have shown that a catalogue must know.
struct Needs {
  std::size_t sensors = 0;
  std::uint64_t labels_version = 0;
  LabelsShown labels;
  std::vector<std::pair<GroupId, SensorId>> newest;  // That has a record in each group.
};

Result<Needs> needs_in(const Parts& parts) {
  Needs needs;
  Records last;
  for (const auto& [question, answer] : parts) {
    TRY(decode_picture(answer, last));
    if (!last.empty()) {
      needs.sensors = std::max(needs.sensors, raw(last.sensor.back()) + 1UL);
      needs.newest.emplace_back(question.group, last.sensor.back());
    }
    for (const SensorId late : answer.content.late_sensors) {
      needs.sensors = std::max(needs.sensors, raw(late) + 1UL);
    }
    needs.labels_version = std::max(needs.labels_version, answer.content.labels_version);
  }
  return needs;
}

Result<std::vector<SensorId>> unpictured(std::vector<SensorId> sensors, const Parts& parts) {
  Records part;
  for (const auto& [question, answer] : parts) {
    TRY(decode_picture(answer, part));
    std::erase_if(sensors,
                  [&](SensorId id) { return std::ranges::binary_search(part.sensor, id); });
  }
  return sensors;
}

std::vector<SensorId> lost_sensors_of(const Dataset& dataset) {
  std::set<std::pair<std::uint64_t, std::uint64_t>> ranges;
  for (const LostLabels& lost : dataset.lost_labels)
    ranges.emplace(lost.sensors_from, lost.sensors_to);
  std::vector<SensorId> sensors;
  for (std::uint64_t id = 0; const auto& [from, to] : ranges) {
    for (id = std::max(id, from); id < to; ++id) sensors.push_back(static_cast<SensorId>(id));
  }
  return sensors;
}

bool lacks_a_name(const Dataset& dataset, const Wanted& wanted) {
  const auto lacks = [&](const std::string& name) { return dataset.find(name) == nullptr; };
  return std::ranges::any_of(wanted.referred, lacks) ||
         std::ranges::any_of(wanted.filter.globs, [&](const std::string& glob) {
           return !is_pattern(glob) && lacks(glob);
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
  Result<ChoicePtr> choice;   // By that. It is worked out where it holds up no Asker.
  std::set<SensorId> judged;  // Those whose name is one of the patterns.
  Selection asked;            // The sensors whose groups were asked.
  Needs needs;
  unsigned fetches = 0;

  bool is_new_enough() const {
    return dataset->sensors.size() >= needs.sensors &&
           knows_labels_in(terms.classes.names, *dataset,
                           wanted.current_names ? 0 : needs.labels_version,
                           asked ? *asked : std::span<const SensorId>()) &&
           dataset->settings_version >= needs.labels_version &&
           (terms.classes.empty() || knows_arrivals(*dataset, needs.labels)) &&
           !lacks_a_loss(*dataset, needs.labels);
  }

  // A trigger would rather go by the labels that are left than miss a fault.
  bool needs_lost_labels() const {
    return !dataset->lost_labels.empty() && wanted.kin != Kin::all &&
           (!wanted.ids || !wanted.referred.empty());
  }

  Result<> check_labels_kept() const {
    if (!needs_lost_labels()) return {};
    const LabelsUse use{names_of(at, wanted), revision};
    for (const auto& [group, version] : needs.labels) TRY(use.check_group(*dataset, group));
    return asked ? use.check_sensors(*dataset, *asked) : Result<>();
  }

  Result<> check_newest() const {
    if (!needs_lost_labels() || asked) return {};
    const LabelsUse use{names_of(at, wanted), revision};
    for (const auto& [group, sensor] : needs.newest) TRY(use.check_newest(*dataset, group, sensor));
    return {};
  }
};

void Matcher::match(Wanted wanted, Instant at, const ReadTerms& terms, Done done,
                    Revision revision) {
  const auto match =
      std::make_shared<Match>(std::move(wanted), at, revision, terms, std::move(done));
  update(*match);
  const Result<ChoicePtr>& choice = match->choice;
  const bool lacks_a_part = !choice || ((*choice)->unmatched && !match->wanted.ids);
  if (!lacks_a_part && !lacks_a_name(*(*choice)->dataset, match->wanted)) return ask_groups(match);
  if (is_rehearsal(terms.ahead)) return match->done(catalog_too_old());
  // No group knows of a sensor that has no record yet.
  gatherer_.dispatcher().refresh([this, match] {
    update(*match);
    ask_groups(match);
  });
}

void Matcher::update(Match& match) {
  const DatasetPtr before = std::exchange(match.dataset, latest_());
  if (before != match.dataset)
    match.choice = chooser_.choose(match.dataset, match.at, match.wanted);
}

// Until the instant is stable in a group, a sensor that is not registered yet may get a record
// there. So only ids and whole names can do without the other groups.
void Matcher::ask_groups(const MatchPtr& match) {
  const Wanted& wanted = match->wanted;
  const DatasetPtr view = chooser_.view(match->dataset, names_of(match->at, wanted));
  match->asked = wanted.ids;
  if (!wanted.ids && wanted.also_patterns.empty() && view->has_names(wanted.filter)) {
    match->asked = view->select({wanted.filter.globs});
  }
  for (const std::string& name : wanted.referred) {
    const Sensor* sensor = match->asked ? view->find(name) : nullptr;
    if (sensor != nullptr && !std::ranges::binary_search(*match->asked, sensor->id))
      match->asked->insert(std::ranges::upper_bound(*match->asked, sensor->id), sensor->id);
  }
  if (wanted.kin != Kin::none && match->asked && devices::may_get_kin(*view, *match->asked))
    match->asked = wanted.kin == Kin::all ? Selection() : devices::with_kin(*view, *match->asked);
  const PictureQuery query{
      .at = match->at, .sensors = match->asked, .last_only = true, .revision = match->revision};
  gatherer_.gather(query, match->terms, [this, match](const Result<Parts>& parts) {
    if (is_rehearsal(match->terms.ahead)) return match->done(match->choice);
    const Result<Needs> needs = parts ? needs_in(*parts) : fail(parts.error());
    if (!needs) return match->done(fail(needs.error()));
    match->needs = *needs;
    match->needs.labels = labels_shown_in(*parts);
    match->is_new_enough() ? finish(match) : catch_up(match);
  });
}

void Matcher::catch_up(const MatchPtr& match) {
  if (++match->fetches > fetches_max) return match->done(catalog_too_old());
  gatherer_.dispatcher().refresh_within(match->terms, [this, match] {
    update(*match);
    if (!match->is_new_enough()) return catch_up(match);
    if (!match->asked) return finish(match);
    ask_groups(match);  // The names may now be those of other sensors.
  });
}

void Matcher::finish(const MatchPtr& match) {
  if (Result<> kept = match->check_labels_kept(); !kept) return match->done(fail(kept.error()));
  // A group's newest sensor may have no record until long after the instant. So it only shows that
  // the lost ones must be asked for.
  if (const Result<> kept = match->check_newest(); !kept) {
    const std::vector<SensorId> lost = lost_sensors_of(*match->dataset);
    ReadTerms terms = match->terms;
    terms.classes.by_groups = terms.classes.with_departed = true;
    const PictureQuery query{.at = match->at, .sensors = lost, .revision = match->revision};
    return gatherer_.gather(query, terms, [=, this](const Result<Parts>& parts) {
      const auto unheard = parts ? unpictured(lost, *parts) : fail(parts.error());
      if (!unheard && !is_gone(unheard)) return match->done(fail(unheard.error()));
      if (!unheard || *unheard != lost) return match->done(fail(kept.error()));
      match->needs.newest.clear();
      finish(match);
    });
  }
  const Wanted& wanted = match->wanted;
  if (wanted.current_names || std::ranges::none_of(wanted.filter.globs, is_pattern))
    return judge_newcomers(match);
  const DatasetPtr view = chooser_.view(match->dataset, names_of(match->at, wanted));
  std::vector<SensorId> namesakes;
  for (const std::string& glob : wanted.filter.globs) {
    const Sensor* named = is_pattern(glob) ? view->find(glob) : nullptr;
    if (named != nullptr && match->judged.insert(named->id).second) namesakes.push_back(named->id);
  }
  if (namesakes.empty()) return judge_newcomers(match);
  std::ranges::sort(namesakes);
  judge_namesakes(match, view, std::move(namesakes));
}

void Matcher::judge_namesakes(const MatchPtr& match, const DatasetPtr& view,
                              std::vector<SensorId> sensors) {
  const PictureQuery query{.at = match->at, .sensors = sensors, .revision = match->revision};
  gatherer_.gather(query, match->terms, [=, this](const Result<Parts>& parts) {
    const auto unheard = parts ? unpictured(sensors, *parts) : fail(parts.error());
    if (is_gone(unheard)) return judge_newcomers(match);  // Rollups may have an answer.
    if (!unheard) return match->done(fail(unheard.error()));
    if (unheard->empty()) return judge_newcomers(match);
    for (const SensorId id : *unheard) match->wanted.also_patterns.push_back(view->find(id)->name);
    gatherer_.dispatcher().offload([this, match] {
      match->choice = chooser_.choose(match->dataset, match->at, match->wanted);
      ask_groups(match);
    });
  });
}

void Matcher::judge_newcomers(const MatchPtr& match) {
  const Result<ChoicePtr>& choice = match->choice;
  if (!match->wanted.binds_channels || (!choice && choice.error().code != ErrorCode::usage))
    return match->done(choice);
  std::vector<SensorId> sensors =
      choice ? (*choice)->sensors : match->asked.value_or(match->dataset->select({}));
  // The groups that were asked may have no record of a sensor that has changed class.
  std::erase_if(sensors, [&](SensorId id) {
    if (raw(id) < match->needs.sensors) return false;
    const Sensor* sensor = match->dataset->find(id);
    return sensor == nullptr || match->wanted.classes.empty() || sensor->former_groups.empty();
  });
  if (sensors.empty()) return conclude(match, SensorId{0});
  std::unique_lock lock(mutex_);
  const std::map<SensorId, Instant>& in_classes = recorded_by_[match->terms.classes.names];
  const auto recorded = std::find_if(sensors.rbegin(), sensors.rend(), [&](SensorId id) {
    const auto known = in_classes.find(id);
    return known != in_classes.end() && known->second <= match->at;
  });
  lock.unlock();
  if (recorded == sensors.rbegin()) return conclude(match, SensorId{raw(sensors.back()) + 1});
  if (recorded != sensors.rend()) sensors.erase(sensors.begin(), std::prev(recorded.base()));
  const SensorId newest = sensors.back();
  sensors.pop_back();
  seek_newest_recorded(match, {newest}, std::move(sensors));
}

void Matcher::seek_newest_recorded(const MatchPtr& match, std::vector<SensorId> sensors,
                                   std::vector<SensorId> older) {
  const PictureQuery query{
      .at = match->at, .sensors = std::move(sensors), .revision = match->revision};
  ReadTerms terms = match->terms;
  terms.classes.with_departed = true;
  gatherer_.gather(
      query, terms, [this, match, older = std::move(older)](const Result<Parts>& parts) {
        const Result<Needs> shown = parts ? needs_in(*parts) : fail(parts.error());
        // Rollups may have an answer all the same.
        if (is_gone(shown)) return conclude(match, static_cast<SensorId>(match->needs.sensors));
        if (!shown) return match->done(fail(shown.error()));
        if (shown->sensors == 0 && !older.empty()) return seek_newest_recorded(match, older, {});
        if (shown->sensors > 0 && !match->revision) {
          const std::lock_guard lock(mutex_);
          Instant& by = recorded_by_[match->terms.classes.names]
                            .try_emplace(static_cast<SensorId>(shown->sensors - 1), match->at)
                            .first->second;
          by = std::min(by, match->at);
        }
        conclude(match, static_cast<SensorId>(shown->sensors));
      });
}

// An older sensor may be as new to the classes as a newcomer is to the dataset.
void Matcher::conclude(const MatchPtr& match, SensorId unrecorded) {
  const std::vector<std::string>& classes = match->wanted.classes;
  if (classes.empty()) return choose_again(match, {unrecorded});
  const Dataset& dataset = *match->dataset;
  std::vector<SensorId> sensors =
      match->choice ? (*match->choice)->sensors : match->asked.value_or(dataset.select({}));
  std::unique_lock lock(mutex_);
  std::erase_if(sensors, [&, &known = recorded_in_classes_by_[classes]](SensorId id) {
    const Sensor* sensor = dataset.find(id);
    return id >= unrecorded || sensor == nullptr || dataset.is_in(classes, sensor->home()) ||
           !dataset.was_in(classes, *sensor) || (known.contains(id) && known.at(id) <= match->at);
  });
  lock.unlock();
  if (sensors.empty()) return choose_again(match, {unrecorded});
  const PictureQuery query{.at = match->at, .sensors = sensors, .revision = match->revision};
  ReadTerms terms = match->terms;
  terms.classes.with_departed = true;
  gatherer_.gather(query, terms, [this, match, sensors, unrecorded](const Result<Parts>& parts) {
    const auto unheard = parts ? unpictured(sensors, *parts) : fail(parts.error());
    if (is_gone(unheard)) return choose_again(match, {unrecorded});
    if (!unheard) return match->done(fail(unheard.error()));
    if (!match->revision) {
      const std::lock_guard noting(mutex_);
      for (auto& known = recorded_in_classes_by_[match->wanted.classes];
           const SensorId id : sensors) {
        if (!std::ranges::binary_search(*unheard, id)) known[id] = match->at;
      }
    }
    choose_again(match, {unrecorded, *unheard});
  });
}

void Matcher::choose_again(const MatchPtr& match, Unrecorded unrecorded) {
  const Result<ChoicePtr>& choice = match->choice;
  if (choice && unrecorded.moved_in.empty() &&
      ((*choice)->sensors.empty() || (*choice)->sensors.back() < unrecorded.from))
    return match->done(choice);
  match->wanted.unrecorded = std::move(unrecorded);
  gatherer_.dispatcher().offload(
      [this, match] { match->done(chooser_.choose(match->dataset, match->at, match->wanted)); });
}

bool knows_labels_in(std::span<const std::string> classes, const Dataset& dataset,
                     std::uint64_t version, std::span<const SensorId> among) {
  std::vector<SensorId> changing;
  for (const std::size_t place : dataset.unfixed_changes) {
    const SensorId id = dataset.label_changes[place].sensor;
    if ((among.empty() || std::ranges::binary_search(among, id)) &&
        dataset.was_in(classes, *dataset.find(id)))
      changing.push_back(id);
  }
  std::ranges::sort(changing);
  return changing.empty() ? dataset.settings_version >= version
                          : dataset.knows_labels(version, changing);
}

LabelsShown labels_shown_in(const Parts& parts) {
  LabelsShown shown;
  shown.reserve(parts.size());
  for (const auto& [question, answer] : parts)
    shown.emplace_back(question.group, answer.content.labels_version);
  return shown;
}

bool knows_arrivals(const Dataset& dataset, const LabelsShown& shown) {
  return dataset.classes.empty() || std::ranges::all_of(shown, [&](const auto& each) {
           return each.second <= dataset.labels_version(each.first);
         });
}

bool lacks_a_loss(const Dataset& dataset, Gatherer& gatherer) {
  return gatherer.update(
      [&](const Placement& known) { return lacks_a_loss(dataset, known.labels_shown()); });
}

tl::unexpected<Error> catalog_too_old() {
  return fail(ErrorCode::unavailable,
              "sensors have been added or renamed since this catalogue was fetched, or have "
              "changed class, and the "
              "directory has not given a newer one; see `status`");
}

}  // namespace freezeframe::reads
