// Events, a span at a time. Nodes find those of plain thresholds, and pass over the blocks that
// have none. For an expression the reader takes all the records, and watches a derived channel.
#include "client/conditions.h"
#include "client/derived_reads.h"
#include "client/moved_sensors.h"

namespace freezeframe {

using namespace reads;

namespace {

// How far before a span the last good value of an expression is sought.
constexpr Duration expression_look_back = 1s;

}  // namespace

class EventStream::Impl {
 public:
  Impl(DatasetReads& reads, DerivedReads& derived, Instant from,
       std::vector<std::string> conditions, ReadOptions options)
      : position(from),
        reads_(reads),
        derived_(derived),
        conditions_(std::move(conditions)),
        options_(std::move(options)) {}

  Result<> read_to(Instant to, const Each& each) {
    TRY(check_span(position, to));
    std::size_t to_skip = given_;
    const Result<> done = find_events(to, [&](std::span<const Event> events) -> Result<> {
      const std::size_t skipped = std::min(to_skip, events.size());
      to_skip -= skipped;
      if (skipped < events.size()) TRY(each(events.subspan(skipped)));
      given_ += events.size() - skipped;
      return {};
    });
    if (!done) choice_ = nullptr;  // The finder has gone past the position.
    TRY(done);
    position = to;
    given_ = to_skip;
    return {};
  }

  Instant position;

 private:
  Result<> find_events(Instant to, const Each& each) {
    const ChoicePtr choice = TRY(reads_.choose(to, options_));
    if (!choice_ || !has_same_sensors(*choice)) {
      finder_ = TRY(make_finder(choice));
      if (position > beginning_of_time)
        TRY(finder_.start(position, {std::bind_front(&Impl::look_back, this),
                                     std::bind_front(&Impl::picture, this)}));
    }
    choice_ = choice;
    return changes(finder_.query(position, to),
                   [&](const Records& records) { return finder_.take(records, each); });
  }

  // Most changes of the catalogue, such as a new hold, leave the finder as it is.
  bool has_same_sensors(const Choice& other) const {
    const auto facts = [](const Sensor& sensor) {
      return std::tie(sensor.name, sensor.timing, sensor.installation, sensor.tags);
    };
    return &other == choice_.get() ||
           (other.sensors == choice_->sensors &&
            std::ranges::all_of(other.sensors,
                                [&](SensorId id) {
                                  return facts(*other.dataset->find(id)) ==
                                         facts(*choice_->dataset->find(id));
                                }) &&
            other.dataset->label_changes.size() == choice_->dataset->label_changes.size());
  }

  Result<EventFinder> make_finder(const ChoicePtr& choice) {
    const CatalogView view = TRY(derived_.view_of(choice, options_));
    std::vector<derive::Wanted> definitions = TRY(definitions_in(options_));
    std::vector<Condition> conditions;
    conditions.reserve(conditions_.size());
    for (const std::string& text : conditions_)
      conditions.push_back(TRY(condition_of(text, view, definitions)));
    derivation_ = nullptr;
    if (definitions.empty())
      return EventFinder::of(*choice, std::move(conditions), options_.channels, options_.counts);
    ReadOptions whole = whole_records_of({}, options_);
    whole.current_names = true;  // The choice's catalogue has those of the instant.
    derivation_ =
        TRY(derive::Derivation::of(*reads_.shown(choice->dataset, {}, whole), choice->sensors,
                                   definitions, options_.channels, options_.referable));
    derivation_ = derivation_->with_quality_words();
    EventFinder finder =
        TRY(EventFinder::of({.dataset = derivation_->dataset, .sensors = derivation_->sensors},
                            std::move(conditions), {}, true));
    for (const SensorId id : finder.sensors())
      finder.set_derived(id, derivation_->plans.at(id)->qualities);
    return finder;
  }

  Result<> changes(RangeQuery query, const EventFinder::Take& take) {
    if (derivation_)
      return derived_.read_range(derivation_, *query.sensors, query.from, query.to, options_, take);
    query.revision = reads_.revision_for(options_);
    const PictureQuery last{.at = query.to, .sensors = query.sensors, .revision = query.revision};
    TRY(ask_whole_for_shared_sensors(query, TRY(reads_.gather(last, terms_of(options_)).get())));
    return reads_.read_range(std::move(query), options_, take);
  }

  // An expression may have been missing for ever, and only all the records could show that.
  Result<> look_back(RangeQuery query, const EventFinder::Take& take) {
    if (!derivation_) return changes(std::move(query), take);
    query.from = std::max(query.from, position - expression_look_back);
    if (query.from >= query.to) return {};
    Result<> read = changes(std::move(query), take);
    return !read && read.error().code == ErrorCode::expired ? Result<>() : read;
  }

  Result<std::shared_ptr<const Records>> picture(Instant at, std::vector<SensorId> sensors) {
    ReadOptions whole = whole_records_of(std::move(sensors), options_);
    whole.counts = whole.counts || !derivation_;
    const Picture stored =
        TRY(launch<Picture>([&](auto done) { reads_.show_at(at, whole, done); }).get());
    if (!derivation_) return stored.records;
    return TRY(launch<Picture>([&](auto done) {
                 derived_.add_to_picture(derivation_, stored, options_, done);
               }).get())
        .records;
  }

  DatasetReads& reads_;
  DerivedReads& derived_;
  std::vector<std::string> conditions_;
  ReadOptions options_;
  ChoicePtr choice_;  // Null unless the finder stands at the position.
  DerivationPtr derivation_;
  EventFinder finder_;
  std::size_t given_ = 0;  // Events past the position, by calls that then failed.
};

EventStream::EventStream(Reader& reader, Instant from, std::vector<std::string> conditions,
                         ReadOptions options)
    : impl_(std::make_unique<Impl>(ReaderInside::of(reader), ReaderInside::derived_of(reader), from,
                                   std::move(conditions), std::move(options))) {}

EventStream::~EventStream() = default;

Instant EventStream::position() const { return impl_->position; }

Result<> EventStream::read_to(Instant to, const Each& each) { return impl_->read_to(to, each); }

}  // namespace freezeframe
