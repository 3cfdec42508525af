#include "client/derived_reads.h"

#include <cmath>

#include "client/referred_classes.h"
#include "client/span_parts.h"
#include "history/reading/page.h"
#include "reader/summaries.h"
#include "runtime/clock.h"
#include "text/time_text.h"

namespace freezeframe::reads {
namespace {

constexpr std::size_t kept_max = 16;

// All sensors are summed side by side, in 130 bytes a cell.
constexpr std::size_t cells_max = 1 << 21;

Error explained(Error error, const derive::Derivation& derivation) {
  if (error.code == ErrorCode::expired && derivation.looks_back > 0s)
    error.message += fmt::format("; these derived channels need the {} before the span too",
                                 describe_duration(derivation.looks_back));
  return error;
}

// Adds the derived channels to a picture. Those that look back need a short range before each
// record, and records that lie close together share one.
class PictureDeriver : public std::enable_shared_from_this<PictureDeriver> {
 public:
  PictureDeriver(DerivedReads& reads, DerivationPtr derivation, Picture whole, ReadOptions options,
                 std::optional<Duration> silence_min, Reader::Done<Picture> done)
      : reads_(reads),
        derivation_(std::move(derivation)),
        picture_(std::move(whole)),
        options_(std::move(options)),
        silence_min_(silence_min),
        done_(std::move(done)) {}

  void start() {
    const Records& whole = *picture_.records;
    // Each row is first worked out alone, which leaves missing whatever needs another record.
    for (std::size_t row = 0; row < whole.size(); ++row) {
      const auto plan = derivation_->plans.find(whole.sensor[row]);
      if (plan == derivation_->plans.end()) continue;
      one_.clear();
      one_.append(whole, row, row + 1);
      if (const Result<> added = derive::Deriver(derivation_, Instant::min()).add(one_, true, out_);
          !added)
        return done_(fail(added.error()));
      if (plan->second->program.looks_back > 0s)
        left_.emplace_back(whole.stamp[row], whole.sensor[row]);
    }
    std::ranges::sort(left_);
    read_next();
  }

 private:
  void read_next() {
    if (left_.empty()) {
      picture_.records = std::make_shared<const Records>(std::move(out_));
      return done_(std::move(picture_));
    }
    const Instant to = left_.back().first;
    Instant first = to;
    std::vector<SensorId> sensors;
    for (; !left_.empty() && to - left_.back().first <= derivation_->looks_back; left_.pop_back()) {
      first = left_.back().first;
      sensors.push_back(left_.back().second);
    }
    std::ranges::sort(sensors);
    reads_.collect(
        derivation_, sensors, first - 1ns, to, options_,
        [self = shared_from_this(), sensors, to](const Result<Records>& read) {
          // A picture keeps the last record of a sensor that has long been silent, and
          // none before it.
          const bool is_old = self->picture_.at - to > self->derivation_->looks_back;
          if (!is_old || !is_gone(read)) return self->go_on(sensors, read);
          self->reads_.collect_pictured(
              self->derivation_, sensors, self->picture_.at, self->options_,
              std::bind_front(&PictureDeriver::go_on_if_whole, self, sensors, read.error()));
        });
  }

  // From the picture's own records, since those around them are `gone`.
  void go_on_if_whole(const std::vector<SensorId>& sensors, Error gone,
                      const Result<Records>& read) {
    if (!read) return done_(fail(read.error()));
    take(*read, sensors);
    for (const SensorId sensor : sensors) {
      const std::size_t row = std::ranges::lower_bound(out_.sensor, sensor) - out_.sensor.begin();
      if (!silence_min_ || gone.code != ErrorCode::expired || !lacks_a_value(row) ||
          picture_.at - out_.stamp[row] + derivation_->looks_back >= *silence_min_)
        continue;
      gone.message +=
          fmt::format("; the derived channels of '{}' need the records around its last, of {}",
                      derivation_->dataset->find(sensor)->name, format_instant(out_.stamp[row]));
      return done_(fail(gone));
    }
    read_next();
  }

  bool lacks_a_value(std::size_t row) const {
    const derive::Derivation::Plan& plan = *derivation_->plans.at(out_.sensor[row]);
    const std::uint8_t* value = out_.values_of(row).data();
    for (const auto& [offset, size] : plan.kept) value += size;
    for (std::size_t i = 0; i < plan.program.outputs.size(); ++i, value += sizeof(double)) {
      if (std::isnan(load<double>(value))) return true;
    }
    return false;
  }

  void go_on(const std::vector<SensorId>& sensors, const Result<Records>& read) {
    if (!read) return done_(fail(read.error()));
    take(*read, sensors);
    read_next();
  }

  void take(const Records& read, const std::vector<SensorId>& sensors) {
    for (std::size_t row = 0; row < read.size(); ++row) {
      if (!std::ranges::binary_search(sensors, read.sensor[row])) continue;
      const std::size_t place =
          std::ranges::lower_bound(out_.sensor, read.sensor[row]) - out_.sensor.begin();
      if (out_.rank(place) == read.rank(row))
        std::ranges::copy(read.values_of(row), &out_.values[out_.offset[place]]);
    }
  }

  DerivedReads& reads_;
  DerivationPtr derivation_;
  Picture picture_;
  ReadOptions options_;
  std::optional<Duration> silence_min_;  // Only after so long a one may a value have turned NaN.
  Reader::Done<Picture> done_;
  Records one_;
  Records out_;
  std::vector<std::pair<Instant, SensorId>> left_;
};

// The first channels of the schema are stored ones with those qualities, and the rest are derived.
void add_to_summary(SensorSummary& summary, const Schema& schema, std::span<const Quality> stored,
                    std::uint32_t window, const Record& record) {
  const std::size_t channels = schema.layout.size();
  if (summary.windows.empty() || summary.windows.back() != window) {
    summary.windows.push_back(window);
    summary.bad.push_back(0);
    for (const Channel& channel : schema.channels) {
      Aggregate& cell = summary.cells.emplace_back();
      if (channel.angle_unit() != AngleUnit::none) cell.direction.emplace();
    }
    summary.spared.resize(summary.cells.size());
    if (std::ranges::count(schema.layout, ChannelType::int64, &Field::type) > 0)
      summary.integers.resize(summary.cells.size());
  }
  const std::uint64_t bad = (record.flags & flag::bad_data) != 0 ? 1 : 0;
  summary.bad.back() += bad;
  const std::uint8_t* value = record.values.data();
  for (std::size_t i = 0; i < channels; value += schema.layout[i++].size) {
    if (i < stored.size() ? !is_good(stored[i], record.flags, record.values)
                          : std::isnan(load<double>(value)))
      continue;
    const std::size_t place = summary.cells.size() - channels + i;
    summary.spared[place] += bad;
    Aggregate& cell = summary.cells[place];
    cell.add(schema.layout[i].type, value, 0, 1);
    if (cell.direction)
      cell.direction->add(schema.channels[i].angle_unit(), schema.layout[i].type, value, 0, 1);
    if (schema.layout[i].type == ChannelType::int64)
      summary.integers[place].cover({load<std::int64_t>(value), load<std::int64_t>(value)});
  }
}

Records in_order_of_stamps(const Picture& picture) {
  Records sorted;
  sorted.append(*picture.records, storage::range_order(*picture.records));
  return sorted;
}

// The groups of other classes are not asked, so a sensor there would seem to have no records.
Result<DerivationPtr> if_within_classes(DerivationPtr derivation, const Dataset& dataset,
                                        const ReadOptions& options) {
  for (const derive::Reference& reference : derivation->references) {
    const Sensor& sensor = *dataset.find(reference.sensor);
    if (dataset.was_in(options.classes, sensor)) continue;
    return needs_class(dataset, sensor.id, sensor.group);
  }
  return derivation;
}

}  // namespace

Result<std::vector<derive::Wanted>> definitions_in(const ReadOptions& options) {
  std::vector<derive::Wanted> definitions;
  definitions.reserve(options.derive.size());
  for (const std::string& text : options.derive)
    definitions.push_back({TRY(derive::parse_definition(text))});
  return definitions;
}

ReadOptions whole_records_of(std::vector<SensorId> sensors, ReadOptions options) {
  options.sensors = std::move(sensors);
  options.channels.clear();
  options.derive.clear();
  options.aliases.clear();
  return options;
}

Instant pictured_start(Instant from, const Dataset& dataset, const ReadOptions& options) {
  const auto lost = std::ranges::find(dataset.lost, from, &LostSpan::through);
  if (options.is_with_late() || lost == dataset.lost.end() || lost->after >= from) return from;
  return pictured_start(lost->after, dataset, options);
}

Instant looking_back_from(Instant stamp, const derive::Derivation& derivation) {
  return std::max(stamp - derivation.looks_back, beginning_of_time);
}

Result<DerivationPtr> DerivedReads::derivation_of(const ChoicePtr& choice,
                                                  const ReadOptions& options) {
  std::unique_lock lock(mutex_);
  for (const Kept& kept : kept_) {
    if (kept.choice == choice && kept.definitions == options.derive &&
        kept.channels == options.channels && kept.referable == options.referable)
      return if_within_classes(kept.derivation, *choice->shown, options);
  }
  lock.unlock();
  DerivationPtr made = TRY(derive::Derivation::of(
      *choice->shown, choice->sensors, TRY(definitions_in(options)), options.channels,
      options.referable,
      {.unrecorded = choice->unrecorded, .allows_unused = options.allows_unmatched}));
  lock.lock();
  if (kept_.size() == kept_max) kept_.pop_front();
  kept_.push_back({choice, options.derive, options.channels, options.referable, made});
  return if_within_classes(made, *choice->shown, options);
}

Result<CatalogView> DerivedReads::view_of(const ChoicePtr& choice, const ReadOptions& options) {
  if (options.derive.empty()) return CatalogView{choice->shown, choice->sensors};
  const DerivationPtr derivation = TRY(derivation_of(choice, options));
  return CatalogView{derivation->dataset, derivation->sensors};
}

void DerivedReads::prepare(Instant at, const ReadOptions& options,
                           Reader::Done<DerivationPtr> done) {
  reads_.choose(at, options, terms_of(options),
                [this, options, done = std::move(done)](const Result<ChoicePtr>& choice) {
                  done(choice ? derivation_of(*choice, options) : fail(choice.error()));
                });
}

void DerivedReads::start_deriver(const DerivationPtr& derivation, Instant from, Instant to,
                                 const ReadOptions& given, Reader::Done<Derived> done) {
  const ReadOptions options = with_classes_of(to, given);
  if (options.classes.empty() || derivation->references.empty())
    return learn_states(derivation, from, options, std::move(done));
  check_referred_classes(reads_, derivation, looking_back_from(from, *derivation), to, options,
                         [=, this](const Result<>& whole) {
                           whole ? learn_states(derivation, from, options, done)
                                 : done(fail(whole.error()));
                         });
}

void DerivedReads::learn_states(const DerivationPtr& derivation, Instant from,
                                const ReadOptions& options, Reader::Done<Derived> done) {
  const auto deriver = std::make_shared<derive::Deriver>(derivation, from);
  const Instant start = looking_back_from(from, *derivation);
  if (derivation->states().empty() || start == beginning_of_time) return done(deriver);
  // One that has left the read's classes keeps its value until it reports again.
  reads_.show_at(
      pictured_start(start, *reads_.dataset(), options),
      whole_records_of(derivation->states(), options),
      [deriver, done = std::move(done)](const Result<Picture>& states) {
        if (!states) return done(fail(states.error()));
        Records none;
        const Result<> added = deriver->add(in_order_of_stamps(*states), true, none);
        added ? done(deriver) : done(fail(added.error()));
      },
      true);
}

Result<> DerivedReads::read_range(const DerivationPtr& derivation,
                                  const std::vector<SensorId>& sensors, Instant from, Instant to,
                                  const ReadOptions& options, const EachPage& each) {
  const ReadOptions whole =
      with_classes_of(to, whole_records_of(derivation->with_references(sensors), options));
  const auto read = [&]() -> Result<> {
    const Derived deriver = TRY(launch<Derived>([&](auto done) {
                                  start_deriver(derivation, from, to, options, done);
                                }).get());
    Records out;
    const auto add = [&](bool is_last, const Records& page) -> Result<> {
      out.clear();
      TRY(deriver->add(page, is_last, out));
      return out.empty() ? Result<>() : each(out);
    };
    Instant reached = looking_back_from(from, *derivation);
    const auto read_to = [&](Instant end) -> Result<> {
      TRY(reads_.read_range(TRY(reads_.cover(to, whole)).range(std::exchange(reached, end), end),
                            whole, [&](const Records& page) {
                              return reads_.show(page, whole, std::bind_front(add, false));
                            }));
      return add(true, {});
    };
    for (const Hold& loss : losses_passed(*reads_.dataset(), reached, to, options)) {
      if (loss.to >= to || derivation->states().empty()) break;
      TRY(read_to(loss.to));
      const Picture states = TRY(
          launch<Picture>([&](auto done) {
            reads_.show_at(loss.to, whole_records_of(derivation->states(), options), done, true);
          }).get());
      TRY(deriver->learn(in_order_of_stamps(states)));
    }
    return read_to(to);
  };
  const Result<> done = read();
  return done ? done : fail(explained(done.error(), *derivation));
}

void DerivedReads::collect(const DerivationPtr& derivation, const std::vector<SensorId>& sensors,
                           Instant from, Instant to, const ReadOptions& options,
                           Reader::Done<Records> done) {
  const ReadOptions whole = whole_records_of(derivation->with_references(sensors), options);
  start_deriver(derivation, from, to, options,
                [=, this, done = std::move(done)](const Result<Derived>& deriver) {
                  if (!deriver) return done(fail(explained(deriver.error(), *derivation)));
                  reads_.show_range(looking_back_from(from, *derivation), to, whole,
                                    [=, this](Result<Records> records) {
                                      if (!records)
                                        return done(fail(explained(records.error(), *derivation)));
                                      const std::size_t operations =
                                          records->size() * derivation->operations;
                                      jobs.run(operations, [=, whole = std::move(*records)] {
                                        Records out;
                                        const Result<> added = (*deriver)->add(whole, true, out);
                                        added ? done(std::move(out)) : done(fail(added.error()));
                                      });
                                    });
                });
}

void DerivedReads::collect(Instant from, Instant to, const ReadOptions& options,
                           Reader::Done<Records> done) {
  prepare(to, options, [=, this, done = std::move(done)](const Result<DerivationPtr>& derivation) {
    derivation ? collect(*derivation, (*derivation)->sensors, from, to, options, done)
               : done(fail(derivation.error()));
  });
}

void DerivedReads::collect_pictured(const DerivationPtr& derivation,
                                    const std::vector<SensorId>& sensors, Instant at,
                                    const ReadOptions& options, Reader::Done<Records> done) {
  if (derivation->references.empty()) return done(Records());
  if (const Result<> within = check_references(*reads_.dataset(), *derivation, at, options);
      !within)
    return done(fail(within.error()));
  reads_.show_at(
      at, whole_records_of(derivation->with_references(sensors), options),
      [derivation, done = std::move(done)](const Result<Picture>& picture) {
        if (!picture) return done(fail(picture.error()));
        Records out;
        const Result<> added = derive::Deriver(derivation, Instant::min())
                                   .add(in_order_of_stamps(*picture), true, out);
        added ? done(std::move(out)) : done(fail(added.error()));
      },
      true);
}

void DerivedReads::add_to_picture(const DerivationPtr& derivation, const Picture& whole,
                                  const ReadOptions& options, Reader::Done<Picture> done,
                                  bool is_shown) {
  // A picture within the retention must not be refused for a sensor that has long been dead.
  std::optional<Duration> silence_min = reads_.dataset()->retention;
  if (!is_shown || wall_now() - whole.at < silence_min) silence_min.reset();
  const auto deriver = std::make_shared<PictureDeriver>(
      *this, derivation, whole, with_classes_of(whole.at, options), silence_min, std::move(done));
  jobs.run(whole.records->size() * derivation->operations, [deriver] { deriver->start(); });
}

void DerivedReads::read_at(Instant at, const ReadOptions& options, Reader::Done<Picture> done) {
  ReadOptions whole = whole_records_of({}, options);
  whole.sensors = options.sensors;  // A picture of all sensors leaves out the retired ones.
  prepare(at, options, [=, this, done = std::move(done)](const Result<DerivationPtr>& derivation) {
    if (!derivation) return done(fail(derivation.error()));
    reads_.show_at(at, whole, [=, this](const Result<Picture>& picture) {
      picture ? add_to_picture(*derivation, *picture, options, done, true)
              : done(fail(picture.error()));
    });
  });
}

Result<> DerivedReads::summarise(const DerivationPtr& derivation, const SummaryQuery& query,
                                 const ReadOptions& options,
                                 const std::function<Result<>(const Summary&)>& each) {
  std::map<SensorId, SensorSummary> summaries;
  std::size_t cells = 0;
  const DerivationPtr judged = derivation->with_quality_words();
  TRY(read_range(judged, derivation->sensors, query.from, query.to, options,
                 [&](const Records& page) -> Result<> {
                   for (std::size_t row = 0; row < page.size() && cells <= cells_max; ++row) {
                     SensorSummary& summary = summaries[page.sensor[row]];
                     cells -= summary.cells.size();
                     add_to_summary(summary, *derivation->dataset->find(page.sensor[row])->schema,
                                    judged->plans.at(page.sensor[row])->qualities,
                                    query.window_of(page.stamp[row]), page[row]);
                     cells += summary.cells.size();
                   }
                   if (cells <= cells_max) return {};
                   return fail(ErrorCode::usage,
                               "a summary with derived channels may have {} cells: give fewer "
                               "points, sensors or channels",
                               cells_max);
                 }));
  const Choice choice{.narrowed = derivation->dataset, .shown = derivation->dataset};
  for (auto& [sensor, summary] : summaries) {
    summary.sensor = sensor;
    summary.layout = derivation->dataset->find(sensor)->schema->layout;
    TRY(each(TRY(present(summary, query, choice))));
  }
  return {};
}

}  // namespace freezeframe::reads
