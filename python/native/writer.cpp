#include <atomic>
#include <deque>
#include <mutex>

#include "binding.h"
#include "client/gateway_spool.h"
#include "plain_values.h"
#include "write/shared_gateway.h"

namespace freezeframe::python {
namespace {

// The writer's mutex guards it.
struct Outcome {
  std::string_view status;  // Empty until there is a verdict.
  std::int64_t stamp = 0;
  std::string why;
};

struct Awaited : Outcome {
  std::atomic<bool> is_saved = false;
  Token of_verdict;  // Anyone may read it once that is set.
};

struct Receipt {
  Token token;
  std::shared_ptr<Awaited> outcome;
};

std::vector<Token> parse_tokens(const std::vector<std::string>& texts) {
  std::vector<Token> tokens;
  tokens.reserve(texts.size());
  for (const std::string& text : texts) tokens.push_back(unwrap(parse_token(text)));
  return tokens;
}

// A Gateway, and its verdicts as Python wants them. The gateway's thread never takes the GIL, so
// a busy interpreter cannot hold back a seal.
class Writer {
 public:
  Writer(const std::string& cluster, const std::string& dataset, const std::string& sensor_class,
         const std::string& slot, const std::string& spool)
      : dataset_(dataset), has_spool_(!spool.empty()) {
    GatewayOptions options{
        .dataset = dataset, .slot = slot, .spool = spool, .sensor_class = sensor_class};
    options.on_verdicts = [this](const Verdicts& verdicts) { note(verdicts); };
    gateway_ = without_gil([&] { return open_for_callers(cluster, std::move(options)); });
    const std::lock_guard lock(mutex_);
    is_open_ = true;
  }

  // The instants between which the last run may have lost what it had not synced.
  std::optional<std::pair<std::int64_t, std::int64_t>> lost_span() const {
    const auto span = gateway_->status().lost_span;
    if (!span) return std::nullopt;
    return std::pair(span->from.time_since_epoch().count(), span->to.time_since_epoch().count());
  }

  // A sentence for each part of the spool that no writer is sending.
  std::vector<std::string> unsent(const std::string& spool) const {
    std::vector<std::string> sentences;
    std::ranges::transform(gateway::unused_spools(spool), std::back_inserter(sentences),
                           gateway::describe_unused_spool);
    if (const std::uint64_t count = gateway_->status().unsent; count > 0) {
      sentences.push_back(spool + " holds " + std::to_string(count) +
                          " records of an earlier dataset of this name, which are not sent: see "
                          "`freezeframe status`");
    }
    return sentences;
  }

  std::shared_ptr<Dataset> dataset() const {
    const CatalogPtr catalog = gateway_->catalog();
    return {catalog, const_cast<Dataset*>(unwrap(catalog->dataset(dataset_)))};
  }

  std::uint64_t catalog_version() const { return gateway_->catalog()->version; }

  void fetch_catalog() {
    without_gil([&] { return gateway_->fetch_catalog(); });
  }

  Buffer declare(const std::vector<std::string>& names, const std::vector<ChannelTuple>& channels,
                 const Tags& tags, double rate, const Tags& units,
                 const std::map<std::string, std::pair<double, double>>& scales) {
    std::vector<SensorSpec> specs = specs_of(names, channels, tags, rate);
    for (SensorSpec& spec : specs) {
      for (Channel& channel : spec.channels) {
        if (units.contains(channel.name)) channel.unit = units.at(channel.name);
        if (const auto given = scales.find(channel.name); given != scales.end())
          channel.scaling = {given->second.first, given->second.second};
      }
    }
    return Buffer::of(without_gil([&] { return gateway_->declare(specs); }));
  }

  void adopt(const py::buffer& sensors) {
    const Items<SensorId> ids(sensors);
    without_gil([&] { return gateway_->adopt(ids.span()); });
  }

  void wait_until_ready(const py::buffer& sensors) {
    const Items<SensorId> ids(sensors);
    without_gil([&] { return gateway_->wait_until_ready(ids.span()); });
  }

  Receipt append(std::uint32_t sensor, std::optional<std::int64_t> time, const std::string& values,
                 const std::vector<std::string>& causes) {
    const std::vector<Token> tokens = parse_tokens(causes);
    Offer offer = offer_of(SensorId{sensor}, time,
                           {reinterpret_cast<const std::uint8_t*>(values.data()), values.size()});
    offer.causes = tokens;
    Receipt receipt{.outcome = std::make_shared<Awaited>()};
    {
      const std::lock_guard lock(mutex_);
      offer.ticket = first_awaited_ + awaited_.size();
      awaited_.push_back(receipt.outcome);
    }
    receipt.token = without_gil([&] {
      Result<Token> token = gateway_->append(offer);
      if (!token) {
        const std::lock_guard lock(mutex_);
        take_awaited(offer.ticket);
      }
      return token;
    });
    return receipt;
  }

  // Empty, with nothing appended, unless `PlainValues` can pack them.
  std::optional<Receipt> append_plain(std::uint32_t sensor, std::optional<std::int64_t> time,
                                      py::handle values,
                                      const std::optional<std::vector<std::string>>& causes) {
    const auto [packer, fresh] = packers_.try_emplace(sensor);
    if (fresh) packer->second = PlainValues(dataset()->find(SensorId{sensor})->schema->channels);
    std::string packed;
    if (!packer->second.pack(values, packed)) return std::nullopt;
    return append(sensor, time, packed, causes.value_or(std::vector<std::string>()));
  }

  // With no times, the records take the gateway's clock.
  void append_many(const py::buffer& sensors, const std::optional<py::buffer>& times,
                   const py::buffer& values, const std::vector<std::string>& causes) {
    const std::vector<Token> tokens = parse_tokens(causes);
    const Items<SensorId> ids(sensors);
    const Items<std::uint8_t> bytes(values);
    std::optional<Items<std::int64_t>> nanos;
    if (times) nanos.emplace(*times);
    if (nanos && nanos->span().size() != ids.span().size()) throw py::value_error("lengths differ");
    without_gil([&] {
      return append_rows(ids.span(), nanos ? nanos->span().data() : nullptr, bytes.span(), tokens);
    });
  }

  // The status, the stamp and the reason for a rejection, once there is a verdict.
  auto await(const Receipt& receipt, bool spool_will_do) {
    const auto so_far = [&]() -> Outcome {
      const std::lock_guard lock(mutex_);
      return *receipt.outcome;
    };
    // Another record may be all that lacks a verdict.
    const auto flush_for_it = [&] {
      const Result<> flushed = spool_will_do ? gateway_->sync() : gateway_->flush();
      return so_far().status.empty() ? flushed : Result<>();
    };
    if (so_far().status.empty()) without_gil(flush_for_it);
    Outcome outcome = so_far();
    if (outcome.status.empty() && spool_will_do && has_spool_) outcome.status = "spooled";
    if (outcome.status.empty()) raise({ErrorCode::unavailable, "the record has no verdict"});
    return std::tuple(outcome.status, outcome.stamp, outcome.why);
  }

  // Raises Rejected for those since the last call. No Python code may run between taking the count
  // and raising, for a signal's handler could raise there instead.
  void flush(bool finish) {
    // With a spool, `finish` waits only a second, even for a cluster that is making progress.
    if (finish && has_spool_) {
      const GilReleased released;
      std::ignore = gateway_->flush();
    }
    without_gil([&] { return finish ? gateway_->finish() : gateway_->sync(); });
    check_signals();
    const py::object rejected = exception_for(ErrorCode::rejected);
    if (const std::string message = take_rejections(); !message.empty()) raise(rejected, message);
  }

 private:
  static constexpr std::size_t reasons_max = 10;
  static constexpr std::size_t offers_per_call = 1024;

  std::string take_rejections() {
    const std::lock_guard lock(mutex_);
    if (rejected_ == 0) return "";
    std::string message = std::to_string(std::exchange(rejected_, 0));
    message += " of the records were rejected:";
    for (const std::string& reason : std::exchange(reasons_, {})) message.append("\n  ") += reason;
    return message;
  }

  Offer offer_of(SensorId sensor, std::optional<std::int64_t> time, ByteSpan values) {
    return {gateway_->next_key(sensor), SensorTime(Duration(time.value_or(0))),
            time ? 0 : flag::untimed, values};
  }

  Result<> append_rows(std::span<const SensorId> sensors, const std::int64_t* times,
                       ByteSpan values, std::span<const Token> causes) {
    std::vector<Offer> offers;
    for (std::size_t row = 0; row < sensors.size(); ++row) {
      const std::size_t width = values.size() / sensors.size();
      offers.push_back(offer_of(sensors[row],
                                times != nullptr ? std::optional(times[row]) : std::nullopt,
                                values.subspan(row * width, width)));
      offers.back().causes = causes;
      if (offers.size() == offers_per_call || row + 1 == sensors.size()) {
        TRY(gateway_->append(offers));
        offers.clear();
      }
    }
    return {};
  }

  void note(const Verdicts& verdicts) {
    const std::lock_guard lock(mutex_);
    for (std::size_t row = 0; row < verdicts.size(); ++row) {
      const bool saved = verdicts.verdicts[row] == Verdict::saved;
      rejected_ += saved ? 0 : 1;
      if (!saved && reasons_.size() < reasons_max) {
        // An earlier run's record may have its verdict while the gateway is still being opened.
        reasons_.push_back(is_open_ ? gateway_->explain(verdicts, row)
                                    : std::string(name_of(verdicts.verdicts[row])));
      }
      // Most receipts are dropped unread.
      if (const auto outcome = take_awaited(verdicts.tickets[row]); outcome.use_count() > 1) {
        outcome->of_verdict = verdicts.token(row);
        outcome->is_saved = saved;
        static_cast<Outcome&>(*outcome) = {name_of(verdicts.verdicts[row]),
                                           nanos(verdicts.records.stamp[row]),
                                           saved ? "" : gateway_->explain(verdicts, row)};
      }
    }
  }

  std::shared_ptr<Awaited> take_awaited(std::uint64_t ticket) {
    if (ticket < first_awaited_) return nullptr;
    std::shared_ptr<Awaited> outcome = std::move(awaited_.at(ticket - first_awaited_));
    for (; !awaited_.empty() && !awaited_.front(); ++first_awaited_) awaited_.pop_front();
    return outcome;
  }

  std::string dataset_;
  bool has_spool_;
  std::unordered_map<std::uint32_t, PlainValues> packers_;  // The GIL guards it.
  std::mutex mutex_;
  bool is_open_ = false;
  std::deque<std::shared_ptr<Awaited>> awaited_;  // By ticket. Null once it has its verdict.
  std::uint64_t first_awaited_ = 1;
  std::uint64_t rejected_ = 0;
  std::vector<std::string> reasons_;
  std::unique_ptr<Gateway> gateway_;  // Last, so that its threads stop first.
};

}  // namespace

void bind_writer(py::module_& module) {
  py::class_<Receipt>(module, "Receipt").def_property_readonly("token", [](const Receipt& receipt) {
    return format_token(receipt.outcome->is_saved ? receipt.outcome->of_verdict : receipt.token);
  });
  py::class_<Writer>(module, "Writer")
      .def(py::init<const std::string&, const std::string&, const std::string&, const std::string&,
                    const std::string&>())
      .def("lost_span", &Writer::lost_span)
      .def("unsent", &Writer::unsent)
      .def("dataset", &Writer::dataset)
      .def("catalog_version", &Writer::catalog_version)
      .def("fetch_catalog", &Writer::fetch_catalog)
      .def("declare", &Writer::declare)
      .def("adopt", &Writer::adopt)
      .def("wait_until_ready", &Writer::wait_until_ready)
      .def("append", &Writer::append)
      .def("append_plain", &Writer::append_plain)
      .def("append_many", &Writer::append_many)
      .def("wait", &Writer::await)
      .def("flush", &Writer::flush);
}

}  // namespace freezeframe::python
