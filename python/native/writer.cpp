#include <future>
#include <mutex>

#include "binding.h"
#include "freezeframe/gateway.h"

namespace freezeframe::python {
namespace {

struct Outcome {
  std::string_view status;
  std::int64_t stamp = 0;
  std::string why;
};

struct Receipt {
  std::string token;
  std::shared_future<Outcome> outcome;
};

// A Gateway, and its verdicts as Python wants them. The gateway's thread never takes the GIL, so
// a busy interpreter cannot hold back a seal.
class Writer {
 public:
  Writer(const std::string& cluster, const std::string& dataset) : dataset_(dataset) {
    GatewayOptions options{.dataset = dataset};
    options.on_verdicts = [this](const Verdicts& verdicts) { note(verdicts); };
    gateway_ = without_gil([&] { return Gateway::open(cluster, std::move(options)); });
  }

  std::shared_ptr<Dataset> dataset() const {
    const CatalogPtr catalog = gateway_->catalog();
    return {catalog, const_cast<Dataset*>(unwrap(catalog->dataset(dataset_)))};
  }

  Buffer declare(const std::vector<std::string>& names, const std::vector<ChannelTuple>& channels,
                 const Tags& tags, double rate) {
    const std::vector<SensorSpec> specs = specs_of(names, channels, tags, rate);
    return Buffer::of(without_gil([&]() -> Result<std::vector<SensorId>> {
      auto ids = TRY(gateway_->declare(specs));
      TRY(gateway_->wait_until_ready());
      return ids;
    }));
  }

  void adopt(const py::buffer& sensors) {
    const Items<SensorId> ids(sensors);
    without_gil([&]() -> Result<> {
      TRY(gateway_->adopt(ids.span()));
      return gateway_->wait_until_ready();
    });
  }

  Receipt append(std::uint32_t sensor, std::optional<std::int64_t> time, const std::string& values,
                 const std::vector<std::string>& causes) {
    std::vector<Token> tokens;
    tokens.reserve(causes.size());
    for (const std::string& cause : causes) tokens.push_back(unwrap(parse_token(cause)));
    Offer offer = offer_of(SensorId{sensor}, time,
                           {reinterpret_cast<const std::uint8_t*>(values.data()), values.size()});
    offer.causes = tokens;
    Receipt receipt;
    {
      const std::lock_guard lock(mutex_);
      offer.ticket = ++tickets_;
      receipt.outcome = awaited_[offer.ticket].get_future();
    }
    receipt.token = format_token(without_gil([&] { return gateway_->append(offer); }));
    return receipt;
  }

  // With no times, the records take the gateway's clock.
  void append_many(const py::buffer& sensors, const std::optional<py::buffer>& times,
                   const py::buffer& values) {
    const Items<SensorId> ids(sensors);
    const Items<std::uint8_t> bytes(values);
    std::optional<Items<std::int64_t>> nanos;
    if (times) nanos.emplace(*times);
    if (nanos && nanos->span().size() != ids.span().size()) throw py::value_error("lengths differ");
    without_gil([&] {
      return append_rows(ids.span(), nanos ? nanos->span().data() : nullptr, bytes.span());
    });
  }

  // The status, the stamp and the reason for a rejection, once there is a verdict.
  auto await(const Receipt& receipt) {
    const auto ready = [&] {
      return receipt.outcome.wait_for(Duration()) == std::future_status::ready;
    };
    if (!ready()) without_gil([&] { return gateway_->flush(); });
    if (!ready()) raise({ErrorCode::unavailable, "the record has no verdict"});
    const Outcome& outcome = receipt.outcome.get();
    return std::tuple(outcome.status, outcome.stamp, outcome.why);
  }

  // Gives how many records were rejected since the last call, and the reasons for the first few.
  std::pair<std::uint64_t, std::vector<std::string>> flush(bool finish) {
    without_gil([&] { return finish ? gateway_->finish() : gateway_->flush(); });
    const std::lock_guard lock(mutex_);
    return {std::exchange(rejected_, 0), std::exchange(reasons_, {})};
  }

 private:
  static constexpr std::size_t reasons_max = 10;
  static constexpr std::size_t offers_per_call = 1024;

  Offer offer_of(SensorId sensor, std::optional<std::int64_t> time, ByteSpan values) {
    return {gateway_->next_key(sensor), SensorTime(Duration(time.value_or(0))),
            time ? 0 : flag::untimed, values};
  }

  Result<> append_rows(std::span<const SensorId> sensors, const std::int64_t* times,
                       ByteSpan values) {
    std::vector<Offer> offers;
    for (std::size_t row = 0; row < sensors.size(); ++row) {
      const std::size_t width = values.size() / sensors.size();
      offers.push_back(offer_of(sensors[row],
                                times != nullptr ? std::optional(times[row]) : std::nullopt,
                                values.subspan(row * width, width)));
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
        reasons_.push_back(gateway_->explain(verdicts, row));
      }
      if (verdicts.tickets[row] == 0) continue;
      if (auto awaited = awaited_.extract(verdicts.tickets[row])) {
        awaited.mapped().set_value({name_of(verdicts.verdicts[row]),
                                    nanos(verdicts.records.stamp[row]),
                                    saved ? "" : gateway_->explain(verdicts, row)});
      }
    }
  }

  std::string dataset_;
  std::mutex mutex_;
  std::uint64_t tickets_ = 0;
  std::map<std::uint64_t, std::promise<Outcome>> awaited_;
  std::uint64_t rejected_ = 0;
  std::vector<std::string> reasons_;
  std::unique_ptr<Gateway> gateway_;  // Last, so that its threads stop first.
};

}  // namespace

void bind_writer(py::module_& module) {
  py::class_<Receipt>(module, "Receipt").def_readonly("token", &Receipt::token);
  py::class_<Writer>(module, "Writer")
      .def(py::init<const std::string&, const std::string&>())
      .def("dataset", &Writer::dataset)
      .def("declare", &Writer::declare)
      .def("adopt", &Writer::adopt)
      .def("append", &Writer::append)
      .def("append_many", &Writer::append_many)
      .def("wait", &Writer::await)
      .def("flush", &Writer::flush);
}

}  // namespace freezeframe::python
