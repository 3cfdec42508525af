// What is said beside an answer, which Python gives as warnings.
#include "frontend/notices.h"

#include "binding.h"
#include "frontend/event_notices.h"
#include "frontend/silences_in_series.h"

namespace freezeframe::python {
namespace {

std::vector<std::string> texts_of(const std::vector<Notice>& notices) {
  std::vector<std::string> texts(notices.size());
  std::ranges::transform(notices, texts.begin(), &Notice::text);
  return texts;
}

auto notices_of_span(Reader& reader, std::int64_t from, std::int64_t to, const ReadOptions& options,
                     const std::vector<std::string>& conditions) {
  const GilReleased released;
  return texts_of(
      find_notices(reader, instant(from), instant(to), options, conditions, Caller::library));
}

auto notices_of_picture(Reader& reader, std::int64_t at, const std::shared_ptr<Records>& records,
                        const ReadOptions& options) {
  const GilReleased released;
  const Picture picture{.at = instant(at), .records = records, .revision = options.revision};
  return texts_of(find_notices(reader, picture, options, Caller::library));
}

auto notices_of_series(Reader& reader, std::int64_t from, std::int64_t to, std::int64_t step,
                       const ReadOptions& options) {
  const GilReleased released;
  return texts_of(find_series_notices(reader, instant(from), instant(to),
                                      step > 0 ? std::optional(Duration(step)) : std::nullopt,
                                      options, Caller::library));
}

auto notices_of_summary(Reader& reader, std::int64_t from, std::int64_t to,
                        const ReadOptions& options) {
  const GilReleased released;
  return texts_of(
      find_summary_notices(reader, instant(from), instant(to), options, Caller::library));
}

auto notices_beside_gaps(Reader& reader, std::int64_t from, std::int64_t to,
                         const ReadOptions& options) {
  const GilReleased released;
  return texts_of(
      find_notices_beside_gaps(reader, instant(from), instant(to), options, Caller::library));
}

}  // namespace

void bind_notices(py::module_& module) {
  module.def("notices_of_span", notices_of_span);
  module.def("notices_of_picture", notices_of_picture);
  module.def("notices_of_series", notices_of_series);
  module.def("notices_of_summary", notices_of_summary);
  module.def("notices_beside_gaps", notices_beside_gaps);
  module.def("notices_of_late_log", [](const Reader& reader, std::int64_t from, std::int64_t to,
                                       const ReadOptions& options) {
    return texts_of(find_late_log_notices(reader, instant(from), instant(to), options));
  });
  py::class_<SilencesInSeries>(module, "SilencesInSeries")
      .def(py::init<Reader&, ReadOptions>(), py::keep_alive<1, 2>())
      .def("news_through", [](SilencesInSeries& silences, std::int64_t at) {
        const GilReleased released;
        return silences.news_through(instant(at)).text();
      });
  py::class_<EventNotices>(module, "EventNotices")
      .def(py::init([](Reader& reader, std::int64_t from,
                       const std::vector<std::string>& conditions, const ReadOptions& options) {
             return std::make_unique<EventNotices>(reader, instant(from), conditions, options);
           }),
           py::keep_alive<1, 2>())
      .def("news_through", [](EventNotices& notices, std::int64_t at) {
        const GilReleased released;
        return notices.news_through(instant(at));
      });
  py::class_<DoubtsInSeries>(module, "DoubtsInSeries")
      .def(py::init())
      .def("news_in", [](DoubtsInSeries& doubts, std::int64_t at, const Records& picture,
                         const Reader& reader) {
        return doubts.news_in(instant(at), picture, reader.dataset());
      });
}

}  // namespace freezeframe::python
