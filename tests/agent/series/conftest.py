from tests.agent.series.targets import serve as serve
