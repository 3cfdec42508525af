#include "reader/choice.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/check.h"
#include "base/fail.h"
#include "base/glob.h"
#include "directory/origins.h"
#include "reader/aliases.h"
#include "reader/class_history.h"
#include "wire/angle_setting.h"

namespace freezeframe::reads {
namespace {

constexpr std::size_t kept_max = 16;

template <class Item>
void keep(std::deque<Item>& items, Item item) {
  if (items.size() == kept_max) items.pop_back();
  items.push_front(std::move(item));
}

// A bit whose word is left out is no bit of the word that now comes before it.
std::vector<Channel> wanted_of(const std::vector<Channel>& all,
                               const std::vector<std::string>& globs) {
  std::vector<Channel> channels;
  bool has_word = true;
  for (const Channel& channel : all) {
    const bool wanted = is_wanted(channel, globs);
    if (channel.field.type == ChannelType::uint16) has_word = wanted;
    if (!wanted) continue;
    channels.push_back(channel);
    if (!has_word) channels.back().bit.reset();
  }
  return channels;
}

// A channel's quality word is found by their stored names, which matters only while all are there.
std::vector<std::string> stored_names_of(const std::vector<Channel>& changed, const Schema& from) {
  if (changed.size() != from.channels.size()) return {};
  std::vector<std::string> names = from.stored_names;
  if (names.empty() &&
      !std::ranges::equal(changed, from.channels, {}, &Channel::name, &Channel::name))
    std::ranges::transform(from.channels, std::back_inserter(names), &Channel::name);
  return names;
}

void change_channels(Dataset& dataset, Chooser::Narrowed& narrowed, auto change) {
  for (const Sensor& sensor : dataset.sensors) {
    std::shared_ptr<const Schema>& schema = dataset.sensors.edit(raw(sensor.id)).schema;
    std::shared_ptr<const Schema>& narrow = narrowed[schema];
    if (!narrow) {
      const std::vector<Channel> channels = change(schema->channels);
      narrow = std::make_shared<const Schema>(
          Schema{channels, layout_of(channels), stored_names_of(channels, *schema)});
    }
    schema = narrow;
  }
}

std::vector<PickedChannel> picks_of(const Schema& schema, const std::vector<std::string>& globs) {
  const std::vector<Quality> qualities = qualities_of(schema);
  std::vector<PickedChannel> picks;
  for (std::uint32_t place = 0; place < schema.channels.size(); ++place) {
    const Channel& channel = schema.channels[place];
    if (!is_wanted(channel, globs)) continue;
    picks.push_back({place, channel.angle_unit(), qualities[place]});
    const AngleUnit scaled =
        channel.is_scaled() ? channel.in_units().angle_unit() : AngleUnit::none;
    if (scaled != AngleUnit::none) picks.back().scaled_angle = {scaled, channel.scaling};
  }
  return picks;
}

std::vector<SensorId> select(const Dataset& dataset, const Wanted& wanted) {
  std::vector<SensorId> ids = dataset.select(wanted.filter);
  if (wanted.also_patterns.empty()) return ids;
  std::vector<SensorId> others = dataset.select({.tags = wanted.filter.tags});
  std::erase_if(others, [&](SensorId id) {
    return std::ranges::none_of(wanted.also_patterns, [&](const std::string& glob) {
      return glob_matches(glob, dataset.find(id)->name);
    });
  });
  std::vector<SensorId> all;
  std::ranges::set_union(ids, others, std::back_inserter(all));
  return all;
}

Result<std::vector<SensorId>> sensors_in(const Dataset& dataset, const Wanted& wanted) {
  if (wanted.ids) {
    return std::vector(wanted.ids->begin(),
                       std::ranges::lower_bound(*wanted.ids, SensorId(dataset.sensors.size())));
  }
  TRY(check_filter(dataset, wanted.filter));
  std::vector<SensorId> ids = select(dataset, wanted);
  return wanted.kin != Kin::none ? devices::with_kin(dataset, std::move(ids)) : ids;
}

tl::unexpected<Error> no_sensor_matches(const Dataset& dataset, const Dataset& latest,
                                        const Wanted& wanted) {
  // Later names may only reword a refusal.
  for (const std::string& glob : wanted.filter.globs) {
    const Sensor* named = dataset.find(glob) == nullptr ? latest.find(glob) : nullptr;
    if (named == nullptr || is_pattern(glob)) continue;
    return fail(ErrorCode::not_found,
                "no sensor was named '{}' at that instant; the one that is now was then '{}'. Use "
                "that name, or --current-names",
                glob, dataset.find(named->id)->name);
  }
  if (!latest.select(wanted.filter).empty()) {
    return fail(ErrorCode::not_found,
                "no sensor of dataset {} matches by the names and tags of that instant, but some "
                "do with --current-names",
                dataset.name);
  }
  return fail(ErrorCode::not_found, "no sensor of dataset {} matches; `sensors` lists them",
              dataset.name);
}

// Each of these steps notes the first part of the read that matches nothing, and goes on without
// it.
void note_unmatched(Choice& choice, const tl::unexpected<Error>& why) {
  if (!choice.unmatched) choice.unmatched = why.value();
}

Result<std::vector<SensorId>> sensors_of_classes(Choice& choice, const Dataset& latest,
                                                 const Wanted& wanted) {
  const Dataset& dataset = *choice.dataset;
  for (const std::string& name : wanted.classes) TRY(dataset.lateness_of_class(name));
  std::vector<SensorId> ids = TRY(sensors_in(dataset, wanted));
  if (ids.empty() && !wanted.ids && !wanted.filter.takes_all())
    note_unmatched(choice, no_sensor_matches(dataset, latest, wanted));
  if (wanted.classes.empty()) return ids;
  std::erase_if(ids,
                [&](SensorId id) { return !dataset.was_in(wanted.classes, *dataset.find(id)); });
  if (ids.empty() && !wanted.filter.takes_all()) {
    note_unmatched(
        choice, fail(ErrorCode::not_found, "no sensor of class '{}' matches; `sensors` lists them",
                     fmt::join(wanted.classes, "' or '")));
  }
  CHECK(wanted.classes_at.has_value(), "a choice of classes has its instant");
  const ClassHistory::Roll roll = ClassHistory(latest).roll(wanted.classes, *wanted.classes_at);
  std::erase_if(ids, [&](SensorId id) { return roll.is_other(id); });
  return ids;
}

// The last instant that has the same classes as `at`, so that one choice serves them all.
Instant end_of_classes(const Dataset& dataset, Instant at) {
  Instant end = Instant::max();
  if (dataset.has_labels_of(at)) return end;
  for (const LabelChange& change : dataset.label_changes) {
    const Instant after = change.after.value_or(end_of_time);
    if (!change.former_class.empty() && after >= at) end = std::min(end, after);
  }
  return end;
}

// Adds the sensors and the plan.
void complete(Choice& choice, std::span<const SensorId> ids, const Wanted& wanted) {
  const DatasetPtr dataset = choice.dataset;
  std::vector<std::string> unmatched = wanted.channels;
  const Schema* last = nullptr;
  bool has_any = false;
  for (const SensorId id : ids) {
    const Schema* schema = dataset->find(id)->schema.get();
    if (std::exchange(last, schema) != schema) {
      ChannelRun run{id, picks_of(*schema, wanted.channels)};
      has_any = wanted.channels.empty() || !run.picks.empty();
      if (has_any) extend(choice.plan, std::move(run));
      std::erase_if(unmatched,
                    [&](const auto& glob) { return !picks_of(*schema, {glob}).empty(); });
    }
    if (has_any) choice.sensors.push_back(id);
  }
  if (unmatched.empty()) return;
  note_unmatched(choice,
                 fail(ErrorCode::not_found,
                      "none of those sensors has a channel that matches '{}'; `sensors` lists them",
                      fmt::join(unmatched, "' or '")));
}

}  // namespace

directory::Wish wish_for(const Wanted& wanted) {
  directory::Wish wish =
      wanted.ids ? directory::Wish{.ids = *wanted.ids} : directory::wish_for(wanted.filter);
  wish.add({.all = wanted.kin != Kin::none,
            .names = wanted.referred,
            .class_movers = !wanted.classes.empty()});
  return wish;
}

tl::unexpected<Error> not_as_stored(SensorId sensor) {
  return fail(ErrorCode::unavailable, "the catalogue does not have sensor {} as it is stored",
              raw(sensor));
}

bool is_wanted(const Channel& channel, std::span<const std::string> globs) {
  return globs.empty() || std::ranges::any_of(globs, [&](const std::string& glob) {
           return glob == channel.name || glob_matches(glob, channel.name);
         });
}

Result<> check_filter(const Dataset& dataset, const SensorFilter& filter) {
  std::vector<std::string> unnamed = filter.globs;
  std::erase_if(unnamed, [&](const std::string& glob) { return dataset.find(glob) != nullptr; });
  return check_patterns(unnamed);
}

void extend(ChannelPlan& plan, ChannelRun run) {
  if (plan.empty() || plan.back().picks != run.picks || plan.back().thresholds != run.thresholds) {
    plan.push_back(std::move(run));
  }
}

DatasetPtr Chooser::view(const DatasetPtr& latest, Instant at,
                         const std::vector<std::string>& channels) {
  if (channels.empty() && (at == Instant::max() || latest->has_labels_of(at))) return latest;
  std::unique_lock lock(mutex_);
  const auto find_kept = [&] {
    const auto kept = std::ranges::find_if(views_, [&](const View& each) {
      return each.latest == latest && each.from < at && at <= each.to && each.channels == channels;
    });
    return kept != views_.end() ? kept->dataset : nullptr;
  };
  if (DatasetPtr kept = find_kept()) return kept;
  View made{latest, Instant::min(), Instant::max(), channels};
  // An earlier view's schemas are used again, so that its printers still know them.
  const auto earlier = std::ranges::find(views_, channels, &View::channels);
  if (earlier != views_.end()) made.narrowed = earlier->narrowed;
  lock.unlock();
  for (const LabelChange& change : latest->label_changes) {
    const Instant after = change.after.value_or(end_of_time);
    if (after < at) {
      made.from = std::max(made.from, after);
    } else {
      made.to = std::min(made.to, after);
    }
  }
  auto dataset = std::make_shared<Dataset>(latest->as_of(at));
  if (!channels.empty())
    change_channels(*dataset, made.narrowed, [&](auto& all) { return wanted_of(all, channels); });
  made.dataset = dataset;
  lock.lock();
  if (DatasetPtr first = find_kept()) return first;  // Another thread made the same meanwhile.
  keep(views_, std::move(made));
  return dataset;
}

DatasetPtr Chooser::in_units(const DatasetPtr& view) {
  const std::lock_guard lock(mutex_);
  const auto kept = std::ranges::find(in_units_, view, &View::latest);
  if (kept != in_units_.end()) return kept->dataset;
  View made{.latest = view, .dataset = view};
  const Schema* last = nullptr;
  const auto is_scaled = [&](const Sensor& sensor) {
    return std::exchange(last, sensor.schema.get()) != sensor.schema.get() &&
           std::ranges::any_of(last->channels, &Channel::is_scaled);
  };
  if (std::any_of(view->sensors.begin(), view->sensors.end(), is_scaled)) {
    if (!in_units_.empty()) made.narrowed = std::move(in_units_.front().narrowed);
    std::erase_if(made.narrowed, [](const auto& each) { return each.first.use_count() == 1; });
    auto dataset = std::make_shared<Dataset>(*view);
    change_channels(*dataset, made.narrowed, [](std::vector<Channel> channels) {
      for (Channel& channel : channels) channel = channel.in_units();
      return channels;
    });
    made.dataset = dataset;
  }
  keep(in_units_, std::move(made));
  return in_units_.front().dataset;
}

DatasetPtr Chooser::with_angles(const DatasetPtr& latest, Instant at) {
  const DatasetPtr labelled = view(latest, at);
  const std::lock_guard lock(mutex_);
  const auto kept = std::ranges::find(angled_, labelled, &View::latest);
  if (kept != angled_.end()) return kept->dataset;
  std::erase_if(angled_schemas_, [](const auto& each) { return each.second.use_count() == 1; });
  std::shared_ptr<Dataset> angled;
  for (const Sensor& sensor : labelled->sensors) {
    std::vector<Tag> tags;
    std::ranges::copy_if(sensor.tags, std::back_inserter(tags), is_angle_tag);
    if (tags.empty()) continue;
    std::shared_ptr<const Schema>& schema = angled_schemas_[{sensor.schema, tags}];
    if (!schema) {
      schema = std::make_shared<const Schema>(
          Schema{with_angle_tags(sensor.schema->channels, tags), sensor.schema->layout});
    }
    if (!angled) angled = std::make_shared<Dataset>(*latest);
    angled->sensors.edit(raw(sensor.id)).schema = schema;
  }
  keep(angled_, {.latest = labelled, .dataset = angled ? angled : latest});
  return angled_.front().dataset;
}

DatasetPtr Chooser::with_aliases(const DatasetPtr& latest,
                                 const std::vector<ChannelAlias>& aliases) {
  if (aliases.empty()) return latest;
  std::unique_lock lock(mutex_);
  View made{.latest = latest, .aliases = aliases};
  if (const auto earlier = std::ranges::find(aliased_, aliases, &View::aliases);
      earlier != aliased_.end()) {
    if (earlier->latest == latest) return earlier->dataset;
    made.narrowed = earlier->narrowed;
  }
  lock.unlock();
  auto dataset = std::make_shared<Dataset>(*latest);
  std::vector<bool> used;
  change_channels(*dataset, made.narrowed, [&](const std::vector<Channel>& channels) {
    return reads::with_aliases(channels, aliases, used).value_or(channels);
  });
  made.dataset = dataset;
  lock.lock();
  keep(aliased_, std::move(made));
  return dataset;
}

Result<ChoicePtr> Chooser::choose(const DatasetPtr& stored, Instant at, const Wanted& given) {
  std::optional<Wanted> of_classes;
  if (!given.classes.empty())
    of_classes.emplace(given).classes_at = end_of_classes(*stored, given.classes_at.value_or(at));
  const Wanted& wanted = of_classes ? *of_classes : given;
  std::vector<std::string> globs = wanted.channels;
  for (const ChannelAlias& alias : wanted.aliases) globs.push_back(alias.glob);
  TRY(check_patterns(globs));
  const DatasetPtr latest = with_aliases(with_angles(stored, names_of(at, wanted)), wanted.aliases);
  const DatasetPtr dataset = view(latest, names_of(at, wanted));
  const DatasetPtr narrowed = view(latest, names_of(at, wanted), wanted.channels);
  std::unique_lock lock(mutex_);
  for (const Chosen& kept : chosen_) {
    if (kept.choice->dataset == dataset && kept.wanted == wanted) return kept.choice;
  }
  lock.unlock();
  if (on_wish) {
    const directory::Wish wish = wish_for(wanted);
    on_wish(wish);
    if (!lacking(*stored, wish).empty()) return directory::not_fetched();
  }
  Choice made{.dataset = dataset,
              .narrowed = narrowed,
              .shown = wanted.counts ? narrowed : in_units(narrowed),
              .unrecorded = wanted.unrecorded};
  const std::vector<SensorId> ids = TRY(sensors_of_classes(made, *latest, wanted));
  if (!wanted.aliases.empty()) {
    const Result<> fit = check_aliases(*stored, ids, wanted.aliases, wanted.unrecorded);
    if (!fit && fit.error().code != ErrorCode::not_found) return fail(fit.error());
    // A read by ids may be for a few of the sensors of another, which has matched them all.
    if (!fit && !wanted.ids) note_unmatched(made, fail(fit.error()));
  }
  complete(made, ids, wanted);
  if (made.unmatched && !wanted.allows_unmatched) return fail(*made.unmatched);
  auto choice = std::make_shared<const Choice>(std::move(made));
  lock.lock();
  keep(chosen_, {wanted, choice});
  return choice;
}

}  // namespace freezeframe::reads
