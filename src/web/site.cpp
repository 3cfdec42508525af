#include "web/site.h"

#include <set>

#include "base/fail.h"
#include "client/derive/expression.h"
#include "client/picture_size.h"
#include "reader/choice.h"
#include "runtime/clock.h"
#include "web/timing.h"

namespace freezeframe::web {
namespace {

// Each has threads and a catalogue of its own.
constexpr std::size_t readers_max = 8;

// So much fits for every read at once, so it is not worth finding out whether less is selected.
constexpr std::size_t small_picture_bytes = 4 << 20;

}  // namespace

std::size_t bytes_of_new_names(const ReadOptions& options) {
  std::set<std::string> names;
  for (const ChannelAlias& alias : options.aliases) names.insert(alias.name);
  for (const std::string& text : options.derive) {
    if (const auto definition = derive::parse_definition(text)) names.insert(definition->name);
  }
  std::size_t bytes = 0;
  for (const std::string& name : names) bytes += name.size();
  return bytes;
}

Result<std::shared_ptr<Reader>> Site::reader_of(const std::string& dataset) {
  std::unique_lock lock(readers_mutex_);
  const auto found = std::ranges::find(readers_, dataset, &OpenReader::dataset);
  if (found != readers_.end()) {
    std::rotate(found, found + 1, readers_.end());
    std::shared_ptr<Reader> reader = readers_.back().reader;
    if (steady_now() < readers_.back().names_due) return reader;
    readers_.back().names_due = steady_now() + timing::names_every;
    lock.unlock();
    reader->fetch_dataset();
    return reader;
  }
  lock.unlock();
  std::shared_ptr<Reader> reader = TRY(Reader::connect(admin_->cluster().path, dataset));
  lock.lock();
  if (readers_.size() == readers_max) readers_.erase(readers_.begin());
  readers_.push_back({dataset, reader, steady_now() + timing::names_every});
  return reader;
}

void Site::forget_reader(const std::string& dataset) {
  const std::scoped_lock lock(readers_mutex_);
  std::erase_if(readers_, [&](const OpenReader& open) { return open.dataset == dataset; });
}

Result<Allowance::Share> Site::room_for(const std::string& guest, Reader& reader,
                                        const ReadOptions& options, double rate) {
  const std::size_t names = bytes_of_new_names(options);
  const auto held = [&](std::size_t bytes, std::size_t sensors) {
    return (rate > 0 ? bytes * pictures_held_max(bytes, rate) : bytes) + sensors * names;
  };
  auto known = reader.dataset();
  std::size_t bytes = held(picture_bytes(*known), known->sensors.size());
  if (bytes > small_picture_bytes && !options.filter.takes_all()) {
    known = reader.fetch_dataset();
    if (reads::check_filter(*known, options.filter)) {
      const std::vector<SensorId> selected = known->select(options.filter);
      bytes = held(picture_bytes(*known, selected), selected.size());
    }
  }
  return pictures_.take(guest, bytes);
}

Result<Extent> Site::extent_of(const std::string& dataset) {
  const std::shared_ptr<Reader> reader = TRY(reader_of(dataset));
  const Allowance::Share room = TRY(room_for("", *reader, {}));
  const auto remember = [&](const std::optional<Extent>& extent) {
    const std::scoped_lock lock(readers_mutex_);
    const auto open = std::ranges::find(readers_, reader, &OpenReader::reader);
    return open == readers_.end() ? Extent{} : open->extent = extent.value_or(open->extent);
  };
  Extent extent = TRY(find_extent(*reader, remember(std::nullopt)));
  remember(extent);
  return extent;
}

// Only one question is with the nodes at a time, however many consoles are open.
Result<LagRanking> Site::rank_holders(const std::string& dataset, Duration span) {
  const std::shared_ptr<const Survey> survey = TRY(recent_survey());
  const std::scoped_lock lock(survey_mutex_);
  return freezeframe::rank_holders(*admin_, *survey->catalog, dataset, span);
}

Result<std::shared_ptr<const Survey>> Site::recent_survey() {
  const std::scoped_lock lock(survey_mutex_);
  if (steady_now() >= survey_due_) {
    Result<Survey> survey = take_survey(*admin_);
    survey_due_ = steady_now() + timing::survey_every;
    survey_ =
        survey ? Result<std::shared_ptr<const Survey>>(std::make_shared<Survey>(std::move(*survey)))
               : fail(survey.error());
  }
  return survey_;
}

}  // namespace freezeframe::web
