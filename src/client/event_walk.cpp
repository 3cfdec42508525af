#include "client/event_walk.h"

#include "client/conditions.h"
#include "client/moved_sensors.h"
#include "client/span_parts.h"
#include "directory/origins.h"
#include "reader/asked_ahead.h"

namespace freezeframe::reads {
namespace {

// How far before a span the last good value of an expression is sought.
constexpr Duration expression_look_back = 1s;

template <class T>
bool is_not_found(const Result<T>& result) {
  return !result && result.error().code == ErrorCode::not_found;
}

}  // namespace

Instant end_of_labels(const Dataset& dataset, Instant from, Instant to) {
  // A step must end within a span of lost labels, since only its end is checked.
  for (const LostLabels& lost : dataset.lost_labels) {
    if (lost.after > from) to = std::min(to, lost.after);
    if (lost.through > from) to = std::min(to, *lost.through);
  }
  if (dataset.labels_changed <= from) return to;
  for (const LabelChange& change : dataset.label_changes) {
    if (change.after > from) to = std::min(to, *change.after);
  }
  return to;
}

EventWalk::EventWalk(Reader& reader, Instant from, std::vector<std::string> conditions,
                     ReadOptions options, Manner manner)
    : reader_(reader),
      reads_(ReaderInside::of(reader)),
      derived_(ReaderInside::derived_of(reader)),
      conditions_(std::move(conditions)),
      options_(std::move(options)),
      classes_at_(options_.classes_at),
      manner_(manner),
      kin_(manner == Manner::watching ? Kin::all : Kin::none),
      position_(from) {
  options_.allows_unmatched |= manner != Manner::one_span;
}

Result<> EventWalk::read_to(Instant to, const Each& each) {
  TRY(check_span(position_, to));
  const auto choose = [&](Instant at) {
    options_.classes_at = classes_at_;
    return reads_.choose_for_conditions(at, options_, conditions_, kin_);
  };
  // The groups have then vouched for the catalogue, even if nothing matches.
  const ChoicePtr last = TRY(choose(to));
  const bool is_whole =
      manner_ == Manner::one_span ||
      ((options_.current_names || options_.names_at) && (options_.classes.empty() || classes_at_));
  for (;;) {
    const Instant labels_end = is_whole ? to : end_of_labels(*reads_.dataset(), position_, to);
    const ChoicePtr choice = labels_end == to ? last : TRY(choose(labels_end));
    options_.classes_at = classes_at_.value_or(labels_end);
    const std::vector<Hold> losses =
        losses_passed(*reads_.dataset(), position_, labels_end, options_);
    const Instant end = losses.empty() ? labels_end : std::min(labels_end, losses.front().to);
    TRY(take_choice(choice, labels_end));
    TRY(read_part(end, each));
    position_ = end;
    if (!losses.empty() && end == losses.front().to) {
      choice_ = nullptr;
      finder_.note_loss();
    }
    if (end == to) return {};
  }
}

ReadOptions EventWalk::needed() const {
  ReadOptions needed{.sensors = options_.sensors,
                     .filter = {options_.filter.globs},
                     .wait = options_.wait,
                     .replica = options_.replica,
                     .classes = options_.classes};
  Wanted wanted = wanted_by(options_);
  add_expressions(conditions_, wanted);
  const DatasetPtr dataset = reads_.dataset();
  for (const std::string& name : wanted.referred) {
    if (!needed.filter.globs.empty()) needed.filter.globs.push_back(name);
    const Sensor* referred = dataset->find(name);
    if (needed.sensors && referred != nullptr) needed.sensors->push_back(referred->id);
  }
  return needed;
}

bool EventWalk::awaits_new_kin() const {
  const DatasetPtr dataset = reads_.dataset();
  const SensorFilter filter = needed().filter;
  return kin_ == Kin::all && dataset->has_names(filter) &&
         devices::may_get_kin(*dataset, dataset->select(filter));
}

Result<Instant> EventWalk::stable() const {
  ReadOptions options = needed();
  if (awaits_new_kin()) options.filter = {};
  return reader_.stable(options);
}

Result<bool> EventWalk::holds_in_all_classes(const Event& event) {
  const DatasetPtr dataset = reads_.dataset();
  const Sensor& sensor = *dataset->find(event.sensor->id);
  const auto is_inside = [&](GroupId group) { return dataset->is_in(options_.classes, group); };
  if (is_inside(sensor.group) && std::ranges::all_of(sensor.former_groups, is_inside)) return true;
  const Instant before = event.stamp - 1ns;
  const Result<Picture> present = reader_.at(before, whole_records_of({sensor.id}, options_));
  if (is_gone(present) || TRY(present).records->empty()) return false;
  const std::shared_ptr<const Records> last = TRY(picture(derivation_, before, {sensor.id}));
  return last->size() == 1 && finder_.is_telling(*last, 0);
}

Result<> EventWalk::take_choice(const ChoicePtr& choice, Instant to) {
  if (choice_ && has_same_sensors(*choice)) return {};
  const bool is_lenient = manner_ == Manner::watching || has_fitted_;
  Result<Search> search = choice->unmatched ? fail(*choice->unmatched)
                                            : make_search(*choice, is_lenient, choice->unrecorded);
  // A sensor with no record yet decides what a condition means only if nothing else does.
  if (!choice->unmatched && is_not_found(search)) search = make_search(*choice, is_lenient, {});
  const bool fits = search.has_value();
  if (is_not_found(search) && manner_ != Manner::one_span &&
      (is_lenient || reads_.dataset()->labels_changed >= to)) {
    const Error why = search.error();
    if (!choice->sensors.empty() || !choice->unmatched)
      search = make_search(*choice, true, choice->unrecorded);
    if (is_not_found(search)) search = Search{.misfit = why};
  }
  auto [derivation, finder, misfit] = TRY(std::move(search));
  if (derivation && is_rehearsal(options_.ahead))
    return fail(ErrorCode::usage, "the reads for an expression depend on its records");
  const auto past_with = [&](const DerivationPtr& derived) {
    return EventFinder::Past{std::bind_front(&EventWalk::look_back, this, derived),
                             std::bind_front(&EventWalk::picture, this, derived)};
  };
  EventFinder::Past past = past_with(derivation);
  if (derivation) {
    past.of_stored = [&](std::vector<SensorId> sensors,
                         std::vector<Condition> conditions) -> Result<EventFinder> {
      EventFinder stored =
          TRY(EventFinder::of({.dataset = choice->dataset, .sensors = std::move(sensors)},
                              std::move(conditions), options_.channels, options_.counts, true));
      TRY(stored.start(position_, past_with(nullptr)));
      return stored;
    };
  }
  if (position_ > beginning_of_time) TRY(finder.start(position_, past, &finder_));
  if (manner_ == Manner::watching) finder.count_first_values();
  if (gives_every_first_value_) finder.give_every_first_value();
  has_fitted_ = has_fitted_ || (fits && manner_ != Manner::one_span);
  choice_ = fits || is_lenient ? choice : nullptr;
  derivation_ = std::move(derivation);
  finder_ = std::move(finder);
  misfit_ = std::move(misfit);
  return {};
}

// Most changes of the catalogue, such as a new hold, leave the finder as it is.
bool EventWalk::has_same_sensors(const Choice& other) const {
  const auto facts = [](const Sensor& sensor) {
    return std::tie(sensor.name, sensor.timing, sensor.installation, sensor.tags, sensor.retired);
  };
  const auto is_same = [&](SensorId id) {
    return facts(*other.dataset->find(id)) == facts(*choice_->dataset->find(id));
  };
  // Any other sensor may have got a name that an expression has.
  const bool names_others =
      misfit_ || choice_->unmatched ||
      (derivation_ && (derivation_->unused || !derivation_->references.empty()));
  return &other == choice_.get() ||
         (!names_others && other.sensors == choice_->sensors &&
          other.unrecorded == choice_->unrecorded && std::ranges::all_of(other.sensors, is_same));
}

Result<DerivationPtr> EventWalk::derive(const Choice& choice,
                                        const std::vector<derive::Wanted>& definitions,
                                        bool is_lenient) {
  // The choice's catalogue has the names of the instant.
  const ReadOptions whole{.current_names = true, .counts = options_.counts};
  return derive::Derivation::of(*reads_.shown(choice.dataset, {}, whole), choice.sensors,
                                definitions, options_.channels, options_.referable,
                                {choice.unrecorded, is_lenient, manner_ == Manner::watching});
}

Result<EventWalk::Search> EventWalk::make_search(const Choice& choice, bool is_lenient,
                                                 const Unrecorded& unnamed) {
  std::vector<derive::Wanted> definitions = TRY(definitions_in(options_));
  CatalogView view{choice.shown, choice.sensors};
  if (!definitions.empty()) {
    const DerivationPtr named = TRY(derive(choice, definitions, is_lenient));
    view = {named->dataset, named->sensors};
  }
  std::erase_if(view.sensors, [&](SensorId id) { return unnamed.has(id); });
  std::vector<Condition> conditions;
  for (const std::string& text : conditions_) {
    if (!is_lenient) TRY(check_has_one_meaning(text, view));
    conditions.push_back(TRY(condition_of(text, view, definitions)));
    if (!is_lenient || conditions.back().is_expression) continue;
    // One sensor's channel `a_b` must not keep `a*b` from being a product for the others.
    std::vector<derive::Wanted> more = definitions;
    const Result<Condition> other = condition_of(text, {view.dataset}, more);
    if (other && other->is_expression &&
        more.back().definition.value.kind == derive::Term::Kind::call &&
        TRY(derive(choice, more, true))->fits_a_condition) {
      conditions.push_back(*other);
      definitions = std::move(more);
    }
  }
  if (definitions.empty())
    return Search{.finder = TRY(EventFinder::of(choice, std::move(conditions), options_.channels,
                                                options_.counts, is_lenient))};
  const DerivationPtr made = TRY(derive(choice, definitions, is_lenient))->with_quality_words();
  Result<EventFinder> finder = EventFinder::of({.dataset = made->dataset, .sensors = made->sensors},
                                               std::move(conditions), {}, true, is_lenient);
  if (is_not_found(finder) && is_lenient && (made->misfit || made->unused))
    return Search{.misfit = made->misfit ? made->misfit : made->unused};
  Search search{made, TRY(std::move(finder)), made->misfit};
  for (const SensorId id : search.finder.sensors())
    search.finder.set_derived(id, made->plans.at(id)->qualities,
                              made->plans.at(id)->program.are_float32);
  return search;
}

Result<> EventWalk::read_part(Instant to, const Each& each) {
  if (misfit_ && !watches_any()) return {};
  Result<> done = find_events(to, derivation_, each);
  // If only what lies before the span is gone, only the values that need that are missing.
  for (const Duration less : {expression_look_back, Duration()}) {
    if (manner_ != Manner::watching || !is_gone(done) || given_ > 0 || looks_back() <= less)
      continue;
    const auto shorter = std::make_shared<derive::Derivation>(*derivation_);
    shorter->looks_back = less;
    done = find_events(to, shorter, each);
  }
  return done;
}

Result<> EventWalk::find_events(Instant to, const DerivationPtr& derivation, const Each& each) {
  std::size_t to_skip = given_;
  const auto give = [&](std::span<const Event> events) -> Result<> {
    const std::size_t skipped = std::min(to_skip, events.size());
    to_skip -= skipped;
    if (skipped < events.size()) TRY(each(events.subspan(skipped)));
    given_ += events.size() - skipped;
    return {};
  };
  Result<> done = changes(finder_.query(position_, to), derivation,
                          [&](const Records& records) { return finder_.take(records, give); });
  finder_.end_span(done.has_value());
  if (done) given_ = to_skip;
  return done;
}

// While a sensor that a trigger refers to is in another class, nobody is there to add that class.
auto EventWalk::with_classes_needed(const auto& read) const {
  auto result = read(options_);
  if (result || result.error().code != ErrorCode::usage || manner_ != Manner::watching ||
      options_.classes.empty())
    return result;
  ReadOptions of_all = options_;
  of_all.classes.clear();
  return read(of_all);
}

Result<> EventWalk::changes(RangeQuery query, const DerivationPtr& derivation,
                            const EventFinder::Take& take) {
  if (derivation) {
    return with_classes_needed([&](const ReadOptions& options) {
      return derived_.read_range(derivation, *query.sensors, query.from, query.to, options, take);
    });
  }
  query.revision = reads_.revision_for(options_);
  ReadTerms terms = terms_of(options_);
  terms.classes.with_departed = true;
  terms.classes.since = query.from;
  // Any answer lists the moves, and this one needs no disk.
  PictureQuery last{
      .at = query.to, .sensors = query.sensors, .last_only = true, .revision = query.revision};
  last.sensors = moved_sensors_in(TRY(reads_.gather(last, terms).get()));
  last.last_only = false;
  if (!last.sensors->empty())
    TRY(ask_whole_for_shared_sensors(query, TRY(reads_.gather(last, terms).get())));
  return reads_.read_range(std::move(query), options_, take);
}

// An expression may have been missing for ever, and only all the records could show that.
Result<> EventWalk::look_back(const DerivationPtr& derivation, RangeQuery query,
                              const EventFinder::Take& take) {
  if (!derivation) return changes(std::move(query), derivation, take);
  query.from = std::max(query.from, position_ - expression_look_back);
  if (query.from >= query.to) return {};
  Result<> read = changes(std::move(query), derivation, take);
  return is_gone(read) ? Result<>() : read;
}

// A sensor that is away in another class may come back, and its last record here then counts.
Result<std::shared_ptr<const Records>> EventWalk::picture(const DerivationPtr& derivation,
                                                          Instant at,
                                                          std::vector<SensorId> sensors) {
  at = pictured_start(at, *reads_.dataset(), options_);
  ReadOptions whole = whole_records_of(std::move(sensors), options_);
  whole.counts = whole.counts || !derivation;
  Result<Picture> read =
      launch<Picture>([&](auto done) { reads_.show_at(at, whole, done, true); }).get();
  if (read && derivation) {
    read = with_classes_needed([&](const ReadOptions& options) {
      return launch<Picture>(
                 [&](auto done) { derived_.add_to_picture(derivation, *read, options, done); })
          .get();
    });
  }
  if (manner_ == Manner::watching && is_gone(read)) return std::make_shared<const Records>();
  return TRY(std::move(read)).records;
}

}  // namespace freezeframe::reads
